# Incremental listings, and filters that read each range once

## The problem

`--since` selects by timestamp, and at least 15% of the records arrive hours to years after theirs. The only correct daily copy was a full
export, 320 GB at 2 billion records (arithmetic). A condition that the index cannot decide was also evaluated by every holder, because each had to
compare a digest of its matches.

The targets: 0.1% new records cost at most twice their bytes plus 5 kB per peer; a 1% filter reads the archive at most 1.2 times and transfers under 2% of it.

## What a cursor can be

All figures are arithmetic, for 2 billion records of 400 B on 40,000 peers with 20% churn per hour. Only E was built.

| Cursor | Size | Cost of a daily run | Can it miss a record? |
|---|---|---|---|
| A. A timestamp | 8 B | The new records | Yes: every late upload |
| B. A log position per holder | 2 MB | 0.8^24 = 0.5% of yesterday's sessions remain, and a new holder received all its records today: nearly the archive. Compaction also moves records. | Yes, after an old disk image, unless each log has an identity and an epoch |
| C. A save time that travels with each replica | 8 B | The new records, plus a margin | Yes: a record saved beyond a partition, or kept only on an old image, surfaces with an old time. It also changes the log format and every transfer. |
| D. A digest and a sketch of fixed capacity per range | 80 MB for 1% new | The new records up to the capacity. Beyond it the whole range, with repeated records. | No |
| E. The IDs returned so far | 32 GB | The new records, for any number of them | No |

D was the favorite at first, for its size. But a day at 55% of the peak rate adds 7% of the archive, of which 1% is backdated, so even a variant that lists
recent timestamps separately overflows after one day, and after any large import of old observations. A cursor that is written before the number of new
records d is known needs about d log(n/d) bits for the largest d that it serves. To be proportional for every d, it must grow with n. And after an overflow, only the IDs can remove the
repeated records.

E has no state that can be stale. An uncovered range needs no handling, any peer can continue it, and it is 4% of the copy that the researcher
keeps anyway. Its price is local: each run reads and rewrites the file, and sends it to the own peer over loopback. So the network cost follows the new records, but
the local cost follows the archive. Shorter IDs were rejected: with 8 bytes, 10^8 new records a day collide with an old one on 1% of the days, and that record is missed.

## Finding the difference

For a step of 50,000 known IDs and 50 new records, which have 20 kB (arithmetic):

| Method | Bytes | Why not |
|---|---|---|
| Send the IDs | 800 kB | |
| Hashes of 64 IDs, then short tags in the differing buckets | 13 kB | It grows with the square root of the archive. |
| A round of `lumen-sync` | 0.3 kB | It needs timestamps in the cursor, an index at the reader, and a stream with state at the holder. |
| An invertible Bloom lookup table of whole IDs | 2.5 kB | Chosen |

The table takes one request, and the holder keeps no state. A table without cells is a plain digest, so the same message compares the other holders, by an exchange
instead of a connection. The holder accepts a decoded set only if it has the digest, so a collision costs a retry and never a record.

It also solves filters. The first holder returns a table of 40 cells for everything that it has read. Another holder that has one more record, which is
common under writes, reads only that one. With a digest alone it would read the whole range.

## Columns are chosen by the reader

A row without its whole payload has no signature that anyone can check, and reads must never return a forged record. A compressed record has about
160 B, and a row with ID, author and timestamp at least 50 B, so projection at the holders could save two thirds of the 0.4% that a 1% filter transfers. It was not built.

What remains is that a first holder which lies can omit matches of a filter. Detecting that takes a second read of the range. Lying about a disk is outside the threat model, and listings without
a filter still detect it.

## Results

200 real peers in an emulated home network on one busy host, 150,000 records, one run, all exact (`lumen-bench queries`):

| Query | Read, of the archive |
|---|---|
| One author with 100 records | 0.076% |
| A species, 1% | 108.5% |
| 0.1% new | 0.108% |
| A species with a cursor, 2 new records | 107.5% |

The 8.5% are the frame headers. [Queries](../docs/queries.md#cost) has the figures at scale.

In simulation (200 public peers, 22.5 holders per address, 144 steps), the reader sent and received 1.55 MB when nothing was new, 1.8 MB for one
author, and 2.3 MB for a filter without matches. That is 8 to 12 kB per peer, nearly all for 0.45 kB per holder and step. So a run with nothing
new exceeds 5 kB per peer. One probe for a holder's whole slice would cut it tenfold, but needs steps that span changes of the holder set; not tried.

A filter with a cursor reads the archive in every run, because the cursor has only matches. Adding the rejected IDs would end that, but would cost a
researcher who wants 80 MB of one species a download and a file of 32 GB.

## What went wrong

- **The store read 1.5 times each frame**, to allow for escape bytes that 1 record in 600 has, and merged reads across gaps of up to 1 kB. With the first removed, a filter still read 1.43
  times the archive in simulation. Scans now merge only adjacent frames, and a frame is read again if its header shows that it is longer.
- **Reading it again after any failure** made records in a page with a bad sector readable until compaction, which a store test caught.
- **A filter seemed to read the archive 15 times** by the kernel's counter. It was the background scrub: all peers start together, and each reads 4 MiB at
  once. In one run, the same work showed as 108% and as 1,589%. The store now counts its reads of records.
- **A slow own disk was one of the two silent machines** that a proof may omit, in the earlier listing too. A campaign found a listing without the reader's only copy. The own store must now answer,
  and comparing an index no longer waits for a disk thread.
- **Listings delayed writes.** In simulation, 12 concurrent listings on a machine that handles 200 datagrams per second raised its median write to 1.27 s. With a permit of the
  lowest priority per step it is 0.11 s, and 106 listings finish instead of 626. The slowest of 30 writes, 3.6 s before, still takes 2.8 s.

## Checks

The checker judges each page against the known IDs and the payloads' prefixes, without the filter's code. Two planted bugs, a sketch that hides every difference and a filter
that drops one match per read, were each reported in a run of the first 16 seeds. Without them, 80 seeds with 3,585 pages passed.
