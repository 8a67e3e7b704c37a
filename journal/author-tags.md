# Finding an author's records

## The problem

The index had no author, so every holder read every record: 2.8 GB for one row of 200,000 (real processes). The target is under 1% of the archive, within
48 B of memory per record, of which the index used 38 to 41.

## Options

All by arithmetic; only the last was built.

| Option | Memory per record | Why not |
|---|---|---|
| A sorted file of authors per log file | None | A new file kind for the quota, the reserve, compaction and damage |
| A second map from author to IDs | Over 16 B | Memory |
| One tag per 128 B of log | 3 B at 400 B, 8 B at 1 kB | It grows with the record's size. |
| Spare bits of the entry | None | The location uses all 64 bits, and rounds compare exact timestamps. |
| A 32-bit tag in the entry | 4.5 B | Too near the limit |
| A 16-bit tag in the entry | 2.3 B | Chosen |

An aligned entry would grow from 32 to 40 B, so it is packed to 34. The tag mixes the record's ID with the author. A tag of the author alone would give one in 65,536 authors
the tag of the busiest one, and each of their listings would read a tenth of the archive. Now every listing reads 0.0015% of it, or 13 MB at 2 billion records.

## Migration

A snapshot of version 1 is loaded and then tagged from one scan of the log. Discarding it would have been shorter, but only the snapshot
reveals a missing log file. Tagging in the background would make holders disagree about their candidates meanwhile, and each would then read everything.

With real processes, four peers of f7c349f with 500,100 records each were killed and restarted with this code. The first open took 0.45 s and the second 27 ms, and the export was
identical to the old one.

## Cost

Real processes on an idle machine, `store_benchmark` with 1 million records, dd05c9b against 0561849, alternately, medians of 5 runs:

| Measure | Before | After |
|---|---|---|
| Ingest, 4 threads, records/s | 996,000 | 1,022,000 |
| Ingest, 1 thread, records/s | 429,000 (351,000 to 465,000) | 391,000 (296,000 to 422,000) |
| Open with a current snapshot | 44 ms | 39 ms |
| Open with a tail of 79,000 records | 117 ms | 124 ms |
| Open without a snapshot | 699 ms | 746 ms |
| Random reads, records/s | 298,000 | 271,000 |
| Peak memory after loading a snapshot | 42.6 MB | 43.1 MB |

Loading is faster because it no longer allocates and clears two buffers per leaf. Replay was 5 to 7% slower. Sorted entries are no longer copied before
their insertion, which should recover a part of that; it was not measured alone.

Whole peers on the same machine, dd05c9b against 009251b, which also has the new listing; medians and ranges:

| Measure | Before | After |
|---|---|---|
| Catch-up of 3 million records from an empty disk, 6 runs | 5.4 s (4.7 to 6.4) | 5.4 s (5.0 to 6.0) |
| Its peak memory; the target is 185 MiB | 166 MiB (161 to 175) | 171 MiB (167 to 176) |
| The source's peak memory, which exceeds that target | 254 MiB (243 to 273) | 266 MiB (251 to 284) |
| Export as JSON Lines, 32 peers, 3 runs, rows/s | 379,000 (324,000 to 396,000) | 327,000 (311,000 to 400,000) |
| CPU time of all peers for it | 12.6 s | 10.9 s |
