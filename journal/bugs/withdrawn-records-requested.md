# Holders fetched withdrawn records in every round

**Found by** the catch-up tester, a model.

**Symptom.** After a partition in which 22 MB were withdrawn, 3 lagging peers uploaded 50 to 129 MB of that content to holders that dropped it.

**Cause.** The answer to an offer looked up only the offered ID. The append dropped the record, so the next round found the same difference.

**Fix.** An offered ID that a stored matched retraction names counts as stored, as it did after its transfer. The retraction has its target's timestamp, which the digest needs. The same holds for a handoff.
An unmatched retraction may be by any key, so its target is still requested. Treating the ID as declined would also work, but would withhold the vote at its address.

**Cost.** One look-up of the missing IDs' addresses per offer, and a read for each candidate. A catch-up has no offers unless its store is low on space. An offer names no author, so the answer names the retraction's, and the sender [compares it](forged-backup-withdraws-live-records.md).

**Test.** `round_requests_no_record_whose_matched_retraction_is_stored`.
