# Open: a crash right after other peers leave causes a false suspicion

**Found by** the operator tester, a model, on real processes, in 5 of 7 runs.

**How it showed.** 6 of 10 peers finished `lumen leave`. The other 4 were killed at once and restarted. All listed `partition_suspected`, and exports were still incomplete after 95 s. By the code, only `lumen recover` ends this.
It did not occur with a delay of 10 s, with SIGTERM, or if only one peer crashed (one run each).

**Probable cause.** `persistence.rs` in `lumen-membership` writes the contacts at most every 2 s, so the restarted peers still expect those that left.

**Fix.** None was attempted.

**Test.** `test_crash_after_leaves_causes_no_suspicion` is slow and expected to fail.
