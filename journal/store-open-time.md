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
