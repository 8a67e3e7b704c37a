# Open time after a bulk ingest

All figures are from real processes (`store_benchmark`, about 1 million records of 400 B) on 32 virtual cores at a load average of 60 to 105 from other jobs. The same binary varied by 2x between runs.

## Problem

The target is well under 200 ms to open 1 million records after SIGKILL. The first version (ca36bad) took 43 to 58 ms with a current snapshot, but 438 to 450 ms with a tail of 200,000 records, which is one maintenance interval at 100,000 records/s. Replay costs about 2 µs per record.

The wrong guess was that replay would be cheap once frames store the ID. In the profile, parsing and CRC are minor. The region index dominates: first the LtHash expansion of each ID, then look-ups in uncached leaves.

## Changes

Three versions, timed alternately, three runs each. Open times are the median of a run's three opens directly after ingesting 921,000 records, so they depend on where the last snapshot fell.

| Version | Ingest, 1,000 records/s | Look-up p99 during ingest, ms | Open, ms |
|---|---|---|---|
| Snapshots from the 2 s timer only (ca36bad) | 73, 136, 142 | 54, 21, 22 | 751, 191, 163 |
| Also apply 256 frames per lock acquisition (fb11541) | 99, 142, 140 | 25, 16, 18 | 214, 109, 138 |
| Also let a bulk append write the snapshot (aff24b1) | 104, 128, 129 | 21, 15, 20 | 170, 106, 63 |

- Applying frames in chunks cut the look-up p99 by about a fifth in the two calmer runs, far less than the chunk size suggests. Scheduling delay on the loaded machine may explain the rest; that is unconfirmed. This change does not affect open, so the difference between the first two rows' open times is noise.
- Snapshots from bulk appends bound the tail at 1/12 of the store, whatever the ingest rate. They cost up to 10% of ingest. The longest tail at 1 million records opens in 171 to 339 ms, with 200 ms of CPU time in the run that measured it. **So the worst case still misses the target on this machine.**
- A shorter tail was rejected by arithmetic: at 1/12, each 36 MB of log already causes a 34 MB snapshot at 1 million records. Over a whole ingest from empty, snapshots are about a third of the bytes.

## Left for later (catch-up-pipeline.md)

Overlapping one group's fsync with the previous group's index update: ingest ran at 202,000 records/s on disk and 213,000 on tmpfs (one run each, load 60), so the disk is not the limit. The next gain for both ingest and replay is in the index: computing branch hashes lazily would take LtHash out of the serial section.

## After parallel indexing

Three runs of each commit, at load averages of 6 and 11 to 13. They were not timed alternately, and the plain-file rate shows that the second set had a faster disk.

| Measure | a815200 | 9d86530 |
|---|---|---|
| Plain file, 1,000 records/s | 1,470 to 1,640 | 2,080 to 2,520 |
| Ingest, 1,000 records/s | 266 to 334 | 1,005 to 1,170 |
| Open with a tail of 79,000 records, ms | 127 to 200 | 96 to 124 |
| Open directly after the ingest, ms | 168 to 418 | 503 to 808 |
| Open without a snapshot, ms | 800 to 1,400 | 576 to 624 |

The open directly after the ingest became slower, and misses the target of 200 ms. The ingest now ends in under 1 s, before the first maintenance call, and a bulk append writes only one snapshot between two calls. So most of the log is replayed.

## All figures of the store benchmark

Real processes at commit 0561849; 1 million records of 400 B; a virtual disk with a warm page cache; 32 idle virtual AMD EPYC cores. Ranges cover five runs, with three opens per case and run.

| Measure | Result |
|---|---|
| Ingest, 4 threads, batches of 2,048, records/s | 898,000 to 1,079,000 |
| The same batches written and synced to a plain file, records/s | 2,200,000 to 2,800,000 |
| Look-up during that ingest, p99 | 1.0 to 1.6 ms |
| Open with a current snapshot | 38 to 54 ms |
| Open with a tail of 79,000 records | 103 to 157 ms |
| Open directly after ingesting 921,000 records, before any maintenance | 632 to 687 ms |
| Open without a snapshot | 715 to 830 ms |
| Peak resident memory of an open, with replay | 49 MiB |
| Snapshot write | 35 to 47 ms |
| Random reads, one thread, records/s | 260,000 to 276,000 |
| Batched reads in log order, one thread, records/s | 998,000 to 1,041,000 |
| Scrub, records/s | 1,079,000 to 1,157,000 |
| Deletion, records/s | 1,360,000 to 1,484,000 |
| Compaction after deleting 9/16 of the records | 1.1 to 1.3 s |
| Directory size | 468 MB |

One million own records add 16 MiB while pending and 32 MiB once saved (`--own`, three runs).

## 11 million records

The targets are 0.7 s with a cold cache, and 5 s without a snapshot. `store_benchmark create` and `open`, on 4 cores of an idle AMD EPYC without AVX-512, whose disk reads 4 GB/s. Three alternating runs.

| Open | e0351611 | After both changes | Peak MiB before, after |
|---|---|---|---|
| Cold, with a snapshot of 400 MB | 0.77 to 0.92 s | 0.45 to 0.56 s | 436, 436 |
| Cold, without one, 4.7 GB of log | 11.5 to 11.9 s | 4.9 to 5.9 s | 468, 494 |

Each change affects one row.

- **With a snapshot,** a third of the time went to finding each file's last record, by a second scan with a `BTreeMap` look-up per entry. The loader now does that while a leaf is in the cache.
  Entries are also decoded and copied as arrays, not through iterators. What remains is the kernel's copy, page faults and `malloc`, on one thread. I planned threads for it, and did not need them.
- **Without one,** up to 4 threads each parse one log file into index entries. The entries are applied in log order, and each batch is sorted and inserted in parallel. A batch grows with the index, to a sixteenth of it.
  Threads split a batch only between shards, so the tree does not depend on their order. Short tails start no thread, which keeps simulations deterministic.

The rebuild misses its target in two runs of three. The main thread is busy for 3.6 to 4.4 s of it, because the parallel steps alternate with serial accounting. In a profile, LtHash and the sketches have 30%, since a split branch hashes half of its entries again.

### One pass for an empty index

Replay now collects entries until the first frame that needs the index, such as a tombstone. If the index is still empty then, the sorted entries become full shards, on 4 threads.
Each entry is hashed and copied once. The shards are built from the end of the list, which shrinks meanwhile, so the peak is lower than before.

| Open of 11 million records without a snapshot | Seconds | Peak MiB |
|---|---|---|
| Batches of a sixteenth | 5.6, 5.9, 5.9 | 496 |
| One pass | 3.6, 4.3, 4.2 | 395 |

Real processes, alternately, on 4 cores of a loaded Zen 5, with the log in memory. On the idle machine above, with a cold cache, the one pass took 3.5, 3.8 and 3.8 s. A log with an early tombstone gains nothing. Full leaves split at their next insert, so the memory later rises to its usual level.

**A million records with a snapshot** open in 62 to 71 ms there, mostly in the kernel, for the copy and the page faults. A second thread could hide a third of that (arithmetic).
It was not built: the join runs meanwhile, and needs at least two round trips.
