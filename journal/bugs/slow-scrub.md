# The scrub took hours to find a flipped byte

**Found by** the fault runs of the fifth to seventh checks, which models ran.

**Symptom.** A peer stayed `complete` without a valid copy of a record. The scrub of 400 MB took 67 minutes, against the 10 minutes of convergence.
It also read the page cache, which can differ from the disk.

**Cause.** The scrub read 100 kB/s, whatever the size of the log.

**First fix.** The scrub reads with `O_DIRECT`, in a cycle of at most 7 minutes. The first pass starts after 2 minutes, which leaves one for the repair.

**Cost** (arithmetic).

| Log | Pass at 100 kB/s | Read per day | Rate for a pass of 7 minutes | Read per day |
|---|---|---|---|---|
| 40 MB | 7 minutes | 9 GB | 0.1 MB/s | 9 GB |
| 400 MB | 67 minutes | 9 GB | 1 MB/s | 82 GB |
| 10 GB, the default quota | 28 hours | 9 GB | 24 MB/s | 2.1 TB |

At the full quota, the disk is never idle and the peer hashes 24 MB/s, which a laptop on battery will notice. The promise was kept nevertheless. Direct reads do not
evict other programs' pages. A disk that cannot read its log in 7 minutes scrubs without a pause, and misses the 10 minutes.
A byte can flip just after it was read, so `complete` can be wrong for one pass; [confirmations](unverified-confirmations.md) do not depend on the scrub.

**Revision.** An idle peer may now read at most 50 kB/s, which no pass of 7 minutes over a full slice can meet. So the promise was narrowed: convergence covers the damage that a peer has found.

| Option | Idle rate at 470 MB (arithmetic) | Why not |
|---|---|---|
| A fast pass after each start, then a slow cycle | 45 kB/s, but 1.1 MB/s for 7 minutes | At 20% churn per hour it adds 26 kB/s on average, and it follows the catch-up on every laptop. |
| Only a slow cycle | 45 kB/s | A failed write stays unnoticed for hours, and so does the rest of a failing disk. |
| A slow cycle, and fast passes over new bytes and after a finding (kept) | 45 kB/s | Silent damage to old bytes takes up to 3 hours to find, or 2.6 days at 10 GB. |

**Second revision.** Three hours were too long for a peer on mains power, and the stored position was a file number, so runs under 27 minutes never got past one full log file.
The cycle takes 7 minutes again, but at no more than 1 MB/s. That gives up the idle limit of 50 kB/s for logs above 21 MB. The position has an offset, and is stored every 30 s. If no frame starts there, as after a restore, the scrub returns to the start of the file, because it would otherwise report false damage.

| Log | Cycle before | Cycle now | Read per day before | Now (arithmetic) |
|---|---|---|---|---|
| 19 MB | 7 minutes | 7 minutes | 4 GB | 4 GB |
| 100 MB | 37 minutes | 7 minutes | 4 GB | 21 GB |
| 470 MB, a million records | 2.9 hours | 8 minutes | 4 GB | 86 GB |
| 10 GB | 2.6 days | 2.8 hours | 4 GB | 86 GB |

At 1 MB/s, the peer reads 4 MiB every 4 s and replaces `scrub.state` every 30 s. It reads nothing on battery.

**Tests.** `scrub_finds_damage_at_the_end_of_a_large_log_within_nine_minutes` with 60 MB of new bytes, and those in `disk_faults/scrub.rs`.
