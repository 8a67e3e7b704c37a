# A returning peer adds crashes that are over 5 minutes apart (open)

**Found by** the partition tester, a model, with real processes.

**Symptom.** 3 of 9 machines crashed. One peer was offline for 320 s and returned, and one more machine crashed. Only that peer suspected a partition, but 75 s later all 32 misses at another peer were `unavailable`, and its export failed (2 of 2 runs). By the source, no timeout ends this suspicion, because 4 of 8 neighbor machines are missing. Without the downtime, misses were `not_found` (1 run).

**Cause** (from the source). Restored losses do not age during the downtime. This is a regression from [the fix that stores them](bug-restart-forgets-recent-losses.md).

**Proposed fix** (not tried). Only the losses that `finish_discovery` finds need the stored ages. Add the downtime to the ages after that comparison.

**Test.** `known_issue_restored_losses_do_not_age_during_the_downtime`, in the simulator.
