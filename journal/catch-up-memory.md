# Memory and CPU of catch-up

The target is 94 MiB at 1,000,000 records. The baseline peaked at up to 160 MiB on home links and 448 MiB on loopback,
and reached a quarter of the CPU roofline on 8 cores. All figures are from real processes: `peak_week` on loopback with
8 cores. "Loaded" runs shared the machine with other jobs (load average 35 to 1,000), so their wall times say little.

## Memory

The guess was that QUIC receive buffers held most of it: 16 streams of 2 MiB. That was wrong. A smaller window alone changed
nothing visible. Most of it was free memory in glibc's per-thread arenas. The index reallocates a leaf on each insert, any
of 64 disk threads may commit, and a freed leaf returns to the arena that allocated it.

| Change, by itself | Before, MiB | After, MiB | Machine |
|---|---|---|---|
| Stream window of 512 KiB, default arenas | 318, 292, 350 | 324, 282, 322 | loaded |
| A fixed 128 KiB mmap threshold, default arenas; rejected | 363, 309 | 318 | loaded |
| Two arenas; rejected | 324, 282, 322 | 112 | loaded |
| One arena (913b6ee) | 362, 319, 336 | 88, 91, 90 | quiet |
| Stream window of 512 KiB, one arena | 108 | 85 | loaded |
| 12 MiB instead of 8 MiB of batches in ingest; rejected, no faster | 93, 91, 93 | 105, 98, 104 | loaded |

One arena has a price. On the quiet machine, alternately, six runs took 2.60 to 3.40 s against 2.29 to 3.49 s (medians 2.91 and
2.50 s), with 11% more CPU. On home links the downlink is the limit, so memory won. Other allocators were not tried.

## CPU

In the baseline's profile, point decompression took about 38%, the multiscalar multiplication 13%, BLAKE3 of records 7%,
SHA-512 5%, and index look-ups 5%.

| Change, by itself; loaded, alternately | CPU s before | CPU s after |
|---|---|---|
| Decode and verify a batch in one job, hashing each record once | 10.9, 10.7, 9.7 | 11.6, 9.5, 10.6 |
| A batch equation with no allocation per author (aee544d) | 12.0, 13.7, 11.9 | 11.2, 12.2, 10.8 |
| Index 4,096 frames per catalog lock instead of 256 (9510a29) | 11.2, 12.2, 10.8 | 11.7, 11.5, 10.2 |

Only the second is lower in every pair. The other two do less work, but their gain is below this noise. With the last two
together, the quiet machine took 2.20 to 2.41 s, which recovers the price of one arena; that run had 4 sources instead of 8.

batch-verification.md and catch-up-pipeline.md continue from here.
