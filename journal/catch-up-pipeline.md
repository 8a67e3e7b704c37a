# The store as the limit of catch-up on loopback

`peak_week` on 8 cores took 2.1 to 2.4 s, and 15 times Kitsune2's rate needs 1.73 s. Figures are from real processes on a quiet
Zen 3 with data on disk.

## Changes

The guess was that LtHash and sketches dominated the serial commit. A profile gave them 0.6 µs per record, against 1.5 µs
for `malloc` and `free` of exact-size leaves and about 1 µs for look-ups in uncached leaves.

Each row removes one change from f2acdb7, which still verified with curve25519-dalek on this machine. Six alternating runs each.

| Version | Seconds | Median | Peak MiB |
|---|---|---|---|
| Before (3b1b30a) | 2.12 to 2.38 | 2.24 | 88 to 93 |
| All changes | 1.90 to 2.18 | 1.90 | 80 to 83 |
| Without leaves that are updated in place (52400f8) | 2.08 to 2.18 | 2.17 | 78 to 81 |
| Without the limit of one bulk snapshot per maintenance interval (b3900bd) | 1.95 to 2.16 | 2.09 | 79 to 82 |
| Without indexing during the next write (82d90fe) | 1.86 to 2.13 | 2.01 | 80 to 82 |

The ranges overlap, so these gains are weak evidence. Prefetching leaves, one look-up fewer, and releasing a snapshot's leaves as they are
written were not timed alone. The snapshot limit has a price: a peer that is killed during an ingest of over 80,000 records/s
replays up to 2 s of it.

## Wrong guesses about the idle cores

The peer kept 6 of 8 cores busy. None of these changed that (three runs each).

| Attempt | Seconds | Peak MiB |
|---|---|---|
| Sources kept off the peer's cores; kept in the benchmark, and in the rows below | 2.01, 2.26, 2.30 | 83 |
| 12 MiB instead of 8 MiB of batches in ingest | 2.00, 2.06, 2.19 | 91 |
| 16 MiB | 2.17, 2.22, 2.25 | 97 |
| 8 allocator arenas | 2.00, 2.09, 2.20 | 112 |
| Higher trim and mmap thresholds | 2.08, 2.16, 2.17 | 84 |

Faster verification (batch-verification.md) then removed a third of the CPU time and almost none of the wall time: 1.98, 2.03 and 2.04 s.
At most 3 batches per commit gave 1.97, 1.98 and 2.26 s. 13 MiB in ingest gave 1.76, 1.90 and 1.98 s, but at 91 MiB of the 94 allowed.

## Timers

Timers in the store, which should have come first, gave these sums for one catch-up:

| Part | ms |
|---|---|
| 113 commits | 1,750 |
| Of that, duplicate look-ups | 333 |
| Of that, encoding, writing and fsync (273) | 494 |
| Of that, the reserve check, which first waits for the catalog lock | 247 |
| Indexing, on any thread | 877 |

Look-ups, writing and indexing add up to the commits' time, so indexing did not overlap the write. A commit reads the catalog twice
before it writes, and each read waited for 1,024 of the previous commit's 4,400 records. Since e38bbed one thread indexes, 256 records per lock.
That gained nothing: six runs took 1.94 to 2.64 s (median 2.05), against 1.92 to 2.20 s before. The runs did not alternate, and other commits
lay between them. Why indexing still fails to overlap the write is not known.

Look-ups and indexing exclude each other, which leaves 1.2 s in sequence. parallel-indexing.md continues from here.
