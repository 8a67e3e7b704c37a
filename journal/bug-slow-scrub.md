# The scrub took hours to find a flipped byte

**Found by** the fault runs of the fifth to seventh checks, which models ran.

**Symptom.** A peer stayed `complete` without a valid copy of a record. The scrub of 400 MB took 67 minutes, against the 10 minutes of convergence.
It also read the page cache, which can differ from the disk.

**Cause.** The scrub read 100 kB/s, whatever the size of the log.

**Fix.** The scrub reads with `O_DIRECT`, in a cycle of at most 7 minutes. The first pass starts after 2 minutes, which leaves one for the repair.

**Cost** (arithmetic).

| Log | Pass at 100 kB/s | Read per day | Rate for a pass of 7 minutes | Read per day |
|---|---|---|---|---|
| 40 MB | 7 minutes | 9 GB | 0.1 MB/s | 9 GB |
| 400 MB | 67 minutes | 9 GB | 1 MB/s | 82 GB |
| 10 GB, the default quota | 28 hours | 9 GB | 24 MB/s | 2.1 TB |

At the full quota, the disk is never idle and the peer hashes 24 MB/s, which a laptop on battery will notice. The promise was kept nevertheless. Direct reads do not
evict other programs' pages. A disk that cannot read its log in 7 minutes scrubs without a pause, and misses the 10 minutes.
A byte can flip just after it was read, so `complete` can be wrong for one pass; [confirmations](bug-unverified-confirmations.md) do not depend on the scrub.

**Tests.** `scrub_finds_damage_at_the_end_of_a_large_log_within_nine_minutes` with 60 MB, and `first_scrub_pass_ends_within_nine_minutes_at_any_log_size`.
