# Clocks that a restart reset in a partition determined network time

**Found by** the second core tester, a model, with real processes.

**Symptom.** 4 of 10 machines were cut off and restarted, 2 of them 30 days slow. All 4 refused true timestamps.

**Cause.** The reachable clocks vote for the missing ones after the correction of their stored errors, which a reset outdates.

**Fix.** The stored network time is a lower bound. A clock that is behind it votes like the slowest other one, if there are two others. Dropping its vote let two fast clocks win, as the second absence tester, a model, found. A clock that was set forward cannot be told from a longer outage.

**Test.** `clocks_that_a_restart_resets_in_a_partition_do_not_move_network_time` and `reset_clock_gives_fast_clocks_no_majority`.

**Cost.** None.
