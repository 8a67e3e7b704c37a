# One damaged record at the last holder blocks its range

**Found by** the tester of the completeness fixes, a model, on real processes. Release 0.2.0 stays available here.

Four of 5 peers shut down, the fifth finds one damaged record, and 3 of the 4 return intact. Every peer has every record, yet the range stays `partial` and
its misses are `unavailable`. If the fifth was alone for over 10 minutes, the return of all 4 does not help. `possible_loss` names no machine, and wrongly
says that no reachable store has the earlier records. `lumen recover` ends the wait.

**Cause.** A damaged store is no evidence for its claim. `have_departed_holders_returned` replaces it only with all of `departed_ids`, which expire after
10 minutes and have no machine IDs.

**Fix.** Fewer than 3 machines save no record. From then on, a claim keeps its `departed_ids`, and stores the time. Those holders replace a damaged last one at any later time, if one has its
store of that time. The time is reset when the store meets a later claim or `partial` holders. The problem names the missing machines, which it takes from the other claims.

**Second fix.** With 3 of the 4 back, the range still waited for the fourth, because the order of the departures is not stored. The order does not matter: the damaged holder and the missing one are
fewer than a write quorum, so a returned store has every record. The range completes whenever that holds.

With 2 of the 4 back it must wait. In run A, nothing was saved between the departures. In run B, the damaged record was saved on the last holder and the 2 missing ones. A record's bytes are its only trace,
so the reachable stores are equal in both runs (`known_issue_damaged_last_holder_waits_for_two_missing_former_holders`).

**Tests.** `damaged_holder_that_was_alone_for_hours_completes_with_its_former_holders` and `damaged_last_holder_completes_once_the_returned_holders_intersect_every_quorum`.

**Cost.** Up to 64 peer IDs stay in `slice.state`.
