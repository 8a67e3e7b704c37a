# A regression seed did not finish

**Found by** the test suite. `lumen-sim run --kinds=27 3003468` had no verdict after 15 minutes.

**Cause.** Its ranges wait for missing holders during a fault phase of 70 minutes, under churn, while 3 peers restart every few seconds. Each peer repeats its checks with dozens of
holders, most of them offline. Every round and every failure ran a whole judgment, of 1 to 2 ms early in the run. The pacer bounds that on real processes, but measures no time in a simulation.
A holder's backoff was also dropped whenever it was not due, as during the first check of a new holder.

**Fix.** The results of a fourth or later check, and of all checks while holders are missing, share one judgment per second. A backoff outlasts 30 s in which its holder is not due.

| Changes, cumulative (one run each, shared host) | Simulated seconds, of 4,823 |
|---|---|
| None, release build | 3,401 in 10 minutes |
| Deferred judgments of retries, test build | 2,268 in about 4.5 minutes |
| Kept backoffs | 1,392 in 1 minute |
| Deferred judgments while holders are missing | All in 158 s, without a violation |

Each change alters the run, so the rows do not isolate its gain.

**Test.** The seed is in `regression_seeds.txt` again. Without the fix it is slow, but asserts nothing false. A directed test of the backoffs, with a stalling holder and a restarting one,
counted 107 rounds against 125. That margin was too small to keep the test.

**Cost** (arithmetic). A blocked range is promoted up to 1 s later per step.

**Not explained by this.** Seed 232350 simulates 25 hours, and a profile showed no judgments; it took 130 s in a release build without the fix.
The [restart of 400 peers on one core](busy-ring-does-not-recover.md) was not run again.
