# Indexing on all cores

`peak_week` on loopback with 8 cores reached 0.31 to 0.40 of the roofline and 13 times Kitsune2; the targets are 0.5 and 15. Figures are from real
processes with data on disk. Unless marked Zen 3, they are from a Zen 5 on which the peer had 8 vCPUs to itself and other jobs kept the load
average at 40 to 110. Its roofline was usually 1.0 to 1.3 million records/s, and sometimes a third of that.

## The limit of each stage

A `perf` timeline in 50 ms steps showed 3.5 of 8 cores busy from start to end. CPU times are from profiles and timers of one catch-up
of 500,000 records, and the limits are arithmetic.

| Stage | Time, s | Threads | Limit, s |
|---|---|---|---|
| Start until the first sync message | 0.07 | 1 | 0.07 |
| Discovery until the first batches | 0.1 | | 0.1 |
| Sources: read, hash, compress, send | 0.9 each | up to 4 each | 0.25 |
| Decompress, hash, verify | 3.5 | 8 | 0.44 |
| Duplicate look-ups and inserts | 1.3 | 1 | 1.3 |
| Encode, write, fsync | 0.7 | 1 | 0.7 |
| Cross-check; no fsync remains after the last batch | 0.004 | | 0.004 |

The earlier guess was that indexing only had to overlap the write. It was wrong: the index alone took longer than the target allows.
A batch inserts about one entry into each of 1,000 uncached leaves.

## Options

| Option | Verdict |
|---|---|
| Send records in ID order, so that a batch touches 40 leaves | Not built. A source with a cold disk would need a random read per record. |
| Index 64,000 records at a time, after their appends return | Not built. By arithmetic it halves the cost, and it needs a second state of a record. |
| Insert into a copy of the tree without a lock | Not built. It allocates a leaf per record. |
| Fork and join under the catalog's lock | Not built. Commits and reads would still wait for every insertion. |
| One lock per subtree of height 3 | Chosen. Work units cover disjoint ranges, and the appending threads already exist. A snapshot joins the subtrees into the same kind of tree, so the file format stays. |

The first snapshot after an update now adds one fingerprint per subtree: about 36 at a million records, 400 at 11 million.

## What each change gained

Each row adds to the previous one. These are the first two of four alternating runs; a build took the peer's cores during the others (1.69 to 3.78 s).

| Version | Seconds | Earlier runs, not all alternating |
|---|---|---|
| Before | 1.66, 1.70 | 1.87, 2.01, 2.16 |
| Interpolation search and inserts in place (b21b14f) | 1.52, 1.56 | 1.73, 1.86, 1.95 |
| Look-ups before the writer, under a lock on the IDs (1a200f1) | 1.32, 1.42 | 1.57, 1.65, 1.73 |
| One lock per subtree (3d2078c) | 1.11, 1.20 | 1.16, 1.18, 1.25 |

Then 7 cores were busy, and 0.56 s of CPU time went to futex calls on the allocator's one lock. Each row below differs from the first
in one switch. Six alternating runs each.

| Version | Seconds | Median | Kept |
|---|---|---|---|
| 9d10237, with 5.8 s of CPU time | 0.90 to 1.07 | 1.02 | |
| Without reuse of outgrown leaves (1da35f0); 6.4 s | 1.03 to 1.23 | 1.08 | The reuse |
| Without LtHash in registers (3723101); 6.2 s | 0.92 to 1.22 | 1.06 | The kernel |
| Without `sync_file_range` during encoding (d101086) | 0.91 to 1.08 | 1.02 | Removed |
| 256 instead of 2,048 inserts per lock | 0.94 to 1.06 | 1.00 | 256 |
| A batch's memory released before its digest (fc58ec6) | 0.91 to 1.03 | 0.94 | Yes |
| No snapshot by a bulk append | 0.95 to 1.04 | 0.98 | No |
| 8 instead of 4 discovery jobs | 0.88 to 1.06 | 0.99 | No |
| Compute threads at nice 10 | 0.90 to 1.13 | 0.98 | No |

The ranges overlap; only the CPU times of the first two switches are clear. The cached timestamp (3d07f15) was 75 ms in a profile and was not timed alone.

| Rejected | Seconds, against the same build without it | Peak MiB |
|---|---|---|
| jemalloc with one arena | 1.16, 1.18 against 1.14, 1.45 | 95 |
| tcmalloc | 1.04, 1.25 against the same | 112 |
| mimalloc | 0.99, 1.18 against the same | 207 |
| Huge pages for the heap | 1.73 to 2.07 against 1.87 to 2.16 | 84 |
| 16 MB of batches in ingest | 1.11, 1.17 against 1.18, 1.25 | 93 |
| Leaves that grow by 16 entries; Zen 3 | 1.15 to 1.26 against 1.13 to 1.35 | 86 |

Each allocator saved 0.9 s of CPU time and exceeded the 94 MiB allowed.

On the quiet Zen 3, alternately, four runs took 1.92 to 2.00 s before and 1.13 to 1.35 s at e400466.

## Two faults that this introduced

- The look-up before the writer assumed that only an append adds an ID. A compaction also does, if a read discards the damaged original meanwhile.
  A review reproduced a pending own record that became a replica. Since 20d63b4 a store that has found damage looks up under the writer's lock.
- In `lumen-bench pair --records 4000000`, the returning peer peaked at 242 and 260 MiB, against 194 to 213 before and a target of 231. The cause was inferred:
  each insert copies a leaf that a snapshot in progress retains. Since 400b802 bulk appends wait for its serialization, and seven runs peaked at no more than 225 MiB.
  The source peaked at 209 and 232 MiB in two sets of runs, against 198 before. That increase is not explained; 3d2078c alone does not show it.

## What remains

The Zen 5 reaches 0.44 of its roofline. Start-up and discovery take a sixth of its time, and the single writer is busy for most of the rest.
SHA-512 and BLAKE3 take 1.15 s of CPU time, one record at a time. Hashing several records per instruction was not built; it would shorten catch-up and raise the roofline more.
