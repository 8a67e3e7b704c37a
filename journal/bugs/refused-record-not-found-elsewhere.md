# A record that was refused as withdrawn was `not_found` elsewhere

**Found by** the check of release 0.3.0, with backups that were restored in several orders.

**Cause.** The holders had only the unmatched form of the retraction. The peer that refused the record derived the matched form as a replica, which left it only with the next handoff or round.

**Fix.** The request saves those matched forms like any write before it answers, within its timeout.

**Cost.** One read of the retractions of each refused record. Each derived form becomes an own record, with a receipt. Without a quorum it stays in the outbox, and the answer is still `withdrawn`.

**Test.** `record_that_is_refused_as_withdrawn_is_withdrawn_everywhere`.
