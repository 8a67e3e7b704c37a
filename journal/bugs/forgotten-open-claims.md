# A store forgot claims that nothing continued, and its partial holders

**Found by** simulated seeds, traced by a reviewer, a model. A miss turned from `unavailable` to `not_found` when the only witness of a newer claim left.
And `partial` holders returned and became `complete` without the peers that had saved records with them.

**Cause.** A store kept one claim per range. A complete holder never received another's, and a `partial` one recorded no holder set.

**Fix.** A blocked peer sends the open lineage in its checks. A complete holder that does not continue it checks all holders, and stores the
claim in `open_claims`. Sending whole claims would not fit a request, and would have needed a second path into the state. Marking the holder as lagging was rejected: it would
then await every holder that churn removes meanwhile.

`partial` holders record their holder set and period. Awaiting that set unconditionally would block nearly every peer that leaves during an outage and returns after
churn. So complete stores inherit the periods, and a period that outlasts a set replaces it. Counting those periods as complete would have hidden the other side of a partition.
A withdrawal drops a set whose holders are online, or a group that was once isolated would await it at its next growth.

**Tests.** The last six of `tests/rules/lost_evidence.rs`. The seeds replay only on their own commits. Neither the model's nor the checker's facts include this
evidence, so they would not notice its loss.

**Cost.** A stale machine that returns briefly after `lumen recover` makes the range wait until it is run again. A blocked holder repeats its checks with complete ones every 30 s.

**Second fix.** The complete holders still forgot the `partial` ones when their witness departed, because it had no lineage to send. It sends one without an end, which makes them check it and
store its holder sets (`complete_holder_remembers_partial_holders_when_their_witness_departs`). So one brief return can make the range wait for `lumen recover`.

**Limits.** Until a `partial` holder of the outage returns, the complete ones know nothing of it. Periods are rounded outward by up to 10 minutes.
