# Open: holders with a download backlog confirm absence after their sources shut down

**Found by** the core tester, a model, on real processes.

**How it showed.** 3 of 7 peers had `--download-limit 10kB`. 45 s after 2,000 saves of 1 kB, the other 4 shut down. The 3 stayed `complete`, and 1,560 records were `not_found` at an age of 610 s.

**Cause**, by reading. A departure makes a store lag only if it has had no round for 5 minutes. A round that has found missing records and not fetched them has no effect on that.

**Proposed fix**, not tried. Report the ranges of long downloads with a backlog to the state machine, and keep them for a minute after such a round fails, which covers the detection of a crash.
`record_holder_set` then treats them like unreconciled ranges, so a departure makes them lag. `RoundMonitor::has_download_backlog` has the condition.

**Test.** `test_holders_with_a_backlog_do_not_confirm_absence` is slow and expected to fail.
