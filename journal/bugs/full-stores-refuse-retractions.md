# Full stores refused the retractions that would free them

**Found by** the retraction, storage and history testers, all models, on real processes.

**Symptom.** After a mistaken import had filled the holders' quotas, its withdrawal stayed pending, and the records stayed public. An author at its quota or on a full disk got 507 for a withdrawal that would free 30 kB,
and kept the records that were withdrawn elsewhere. Separately, resubmissions took a directory to 345% of a 2 MB quota.

**Cause.** Four places judged a retraction like a new record: the store's admission, the answer to an offer, the sender's choice of recipients, and its decision to start an attempt. Receipts were exempt, but had no bound
in bytes, and maintenance compacts one file in 2 s.

**Fix.** Work that frees space needs no room for new records, and only the store decides admission.

- After a refusal, the store reads the targets of the request's retractions, and commits one for each stored target outside the quota and from the reserve. Receipts and matched forms take the same path.
- These entries share a budget of one log file. When half of it is used, their writer first compacts the files with at least 1/64 of garbage.
- A full peer requests an offered entry of a retraction's size at an address that it holds.
- A sender sends retractions to full holders, at intervals that double up to 3 minutes. It cannot know which targets they have.

| Option | Why not |
|---|---|
| Exempt every retraction | Any key can sign one for any ID, so the quota would bound nothing. |
| "One for each stored record" as the only bound | An erased frame keeps its length, so a bulk withdrawal first grows the log by a third, and takes the space that compaction needs. |
| Classify before the first attempt | Every retraction would cost a read of its target, also in a store with room. |
| Skip a receipt that replaces an intact one | The status would name replicas that may be gone. |
| A separate part for retractions in a holder's `split_records` | Unneeded once an append has [a result per record](refused-batch-published.md). |

A client's batch with a correction and its retraction is one exception: if the correction is refused, so is the retraction, or neither version would exist.

**Cost.** None in a store with room. A full one reads each target once more, and a receipt or retraction can wait for a compaction. A retraction whose target no holder has is sent to the full holders every 3 minutes, 137 B each, until they have room.
The withdrawal of records shorter than their retractions can exceed the quota (`known_issue_withdrawal_of_short_records_exceeds_the_quota`). A full holder of empty records reached 188% with both forms of their retractions. A store must keep each retraction, so a full one can only refuse the withdrawal or exceed the quota.
Charging each short record for its retraction in advance would not help a store that is already full.

**Tests.** `exemption.rs` of the store tests, `full_holders_accept_the_retractions_of_their_records_among_others` and `full_holder_fetches_the_retractions_that_it_has_missed`.
