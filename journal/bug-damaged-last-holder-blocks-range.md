# One damaged record at the last holder blocks its range (open)

**Found by** the tester of the completeness fixes, a model, on real processes. Release 0.2.0 stays available here.

Four of 5 peers shut down, the fifth finds one damaged record, and 3 of the 4 return intact. Every peer has every record, yet the range stays `partial` and
its misses are `unavailable`. If the fifth was alone for over 10 minutes, the return of all 4 does not help. `possible_loss` names no machine, and wrongly
says that no reachable store has the earlier records. `lumen recover` ends the wait.

**Cause.** A damaged store is no evidence for its claim. `have_departed_holders_returned` replaces it only with all of `departed_ids`, which expire after
10 minutes and have no machine IDs.

**Attempts.** No fix was built. Accepting fewer holders was rejected by reading: the damaged record may have been saved after they departed, and would then be
`not_found`. A fix needs evidence that the damaged part of the log is older than a returned store.

**Test.** `known_issue_damaged_last_holder_blocks_a_range_whose_former_holders_are_intact`, in `tests/rules/lost_evidence/known_issues.rs`.
