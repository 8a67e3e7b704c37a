# Log format and recovery

## Problem

A flipped byte must cost one record, so the parser has to find the next frame after a damaged header. Anyone can choose a payload, so the search must not accept a frame inside one: that would admit an unverified record or a forged tombstone.

## Finding the next frame

These options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Fixed marker and CRC | A payload can contain both. |
| CRC that also covers the file number and offset | Not enough alone. A 64 KiB payload holds over 1,000 imitations, each for a guessed offset. With escaping disabled, the imitation test fails despite this CRC. It stays, against stale blocks of other files. |
| Secret marker or keyed checksum | Needs an RNG in the store, and losing the key loses a whole file. |
| Escape every marker byte | Doubles the worst-case size, and about half of all records would be copied on every read. |
| Eight marker bytes, escape each pair | Chosen. One changed byte makes a run of at most five. About 0.2% of records with text payloads need an escape (112 random bytes / 65,536), and the worst case is 1.5x. |

A record frame also stores the 16-byte ID prefix, so replay and compaction hash no record. The overhead is 32 B per record.

## Torn write or damage

Both look like a bad checksum near the end of the log. A `Commit` frame after each fsync separates them without a second fsync: it stays in the page cache, and the next batch writes it again.

An fsync at open does not make a cached tail durable if the previous process's fsync failed, because Linux then marks the pages clean. Recovery therefore writes the tail again first.

## What the tests found

The model tests passed on their first run, which says little, so 11 bugs were planted, one at a time: no fsync in a commit; no directory sync for a new file; none at open; no rewrite at open; no escaping; no truncation after a failure; tombstones dropped by compaction; tombstones that ignore positions; compaction of a file that the snapshot does not cover; torn writes reported as damage; tombstones dropped while an older file holds a superseded copy. The tests caught the first 10. The last now has its own test, which catches it.

More seeds found a real bug, at seed 67 of the combined-fault test. A deletion failed, so its records stayed in the index, but its tombstones were durable. The peer could have confirmed a handoff of records that a restart would delete. The wrong assumption was that refusing appends until the tail is truncated is enough: the index is a promise too. Since fb11541 the records of a failed deletion leave the index, and the next commit or snapshot writes the tombstones again. After the fix, 3,000 combined-fault seeds, 80 seeds with a crash at every operation and 40 with a failure of every fsync passed (simulation).
