# The region index

## Problem

Every read and every round takes a snapshot of the index. The index may use 48 B per record, of which an entry takes 32, and
must give a collision-resistant digest of any address range in under 1 ms. A peer's records can fill 1/2,000 of the ring or
all of it.

## Design

One copy-on-write B+ tree in ID order. Leaves hold up to 64 entries and up to 7 spare slots (catch-up-pipeline.md). Branches hold up to
32 children and a 2 kB LtHash, so a digest hashes only the entries at the two ends of a range, from whichever side of the
branch has fewer. An index of up to 64 records has no branch.

These alternatives were rejected by arithmetic and not built:

| Alternative | Reason |
|---|---|
| A second index in time order | At least 16 B more per record |
| Leaves of fixed capacity | Random inserts fill them to 69%, which is 46 B per record before any branch |
| A fixed grid of address buckets | No bucket size suits both 1/2,000 of the ring and all of it |
| Hashes that are recomputed on demand | Each single insert would make the next digest hash about 1,000 entries |

## Measurements

`index` of `comparisons/discovery` at 1 million records, in thread CPU time. The three versions ran alternately, three times,
at a load of about 100 on 32 cores. All have stored sketches.

| Version | Insert in catch-up batches, µs | Insert in scattered batches, µs | Digest, µs |
|---|---|---|---|
| IDs expanded with the BLAKE3 XOF | 1.51, 1.48, 1.50 | 3.20, 3.00, 2.96 | 272, 261, 265 |
| IDs expanded with AES-128 (kept) | 1.21, 0.87, 1.10 | 2.94, 1.93, 2.94 | 141, 134, 224 |
| AES, and one running sum instead of a sum per level | 1.30, 1.09, 1.31 | 2.81, 1.82, 2.49 | 210, 188, 213 |

A profile had put the XOF at 18% of the benchmark, and the tree update, with its 2 kB additions, at 26%. The guess was that
fewer additions would help. They gained nothing beyond the noise, so that version was dropped. Inserts that are scattered over
the whole slice cost twice as much as local ones in every version, which points to cache misses.

## Memory during a round

A round first kept its snapshot and a set of received IDs until the final digest, to ignore duplicates. A large transfer
updates every leaf, so by arithmetic that cost 32 B per old record and 20 to 40 B per new one. The round now releases its
snapshot when discovery ends, and keeps no set. A duplicate can only make the final digests differ, which starts the fallback.

## Recent arrivals

Both sides exclude a recent arrival by the first 8 bytes of its ID, which the index can look up. A salted 4-byte hash would fit
twice as many into the 2 kB limit, but could be matched only against the other side's own recent arrivals. A record that one
side has just fetched and the other has held for hours would then be excluded on one side only, and sent again.
