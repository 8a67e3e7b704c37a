# A returning peer adds crashes that are over 5 minutes apart

**Found by** the partition tester, a model, with real processes.

**Symptom.** 3 of 9 machines crashed. One peer was offline for 320 s and returned, and one more machine crashed. Only that peer suspected a partition, but 75 s later all 32 misses at another peer were `unavailable`, and its export failed (2 of 2 runs). By the source, no timeout ends this suspicion, because 4 of 8 neighbor machines are missing. Without the downtime, misses were `not_found` (1 run).

**Cause** (from the source). Restored losses do not age during the downtime. This is a regression from [the fix that stores them](restart-forgets-recent-losses.md).

**Fix.** Stored losses age by the downtime. The same mistake dated every loss during the downtime at the start. Peers now report losses for 10 minutes, so the returning peer takes their times from its view's report,
and applies the window of 5 minutes at each of them. If the report lacks one of those machines, as after a restart of all peers or from 0.2.0, all losses still count together at that start: they may have been simultaneous.

**Tests.** `restored_losses_age_during_the_downtime` and `losses_during_the_downtime_count_together_only_within_5_minutes`. On real processes, misses were `unavailable` at all 5 survivors before the fix, and at none with it (1 run each).

**Cost** (arithmetic). A view and `contacts.state` list twice as many losses, at about 17 B each.
