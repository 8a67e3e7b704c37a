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

## The design at 47e6cf01

### Index

An entry has 34 bytes: the first 16 of the ID, the timestamp, the frame's location and a 16-bit **author tag**, which `author_tag.rs` defines. A
listing by author reads only the records with a matching tag.

### Invariants

1. A record enters the index only after its fsync, which concurrent appends share. Readers never wait for it.
2. Every read checks the CRC and the BLAKE3 hash. Only bytes that were read and are invalid are truncated or compacted away.
3. Opening replays the log after the snapshot, a long one on up to 4 threads. Frames after the last `Commit` are written and synced again before they count.
4. The quota counts every file directly in the data directory. It refuses new records, but never deletions, receipts or compaction. Replicas leave a
   part of it to the peer's own records.
5. After the quota is lowered, the log exceeds it until handoff and compaction have shrunk it. A compaction first adds up to 64 MiB, and own records
   may add up to 32 MiB per start. If the new quota is slightly above the store's size, own records may take part of the difference.

### Erasure

A retraction is durable and indexed before its target leaves the index. The index finds it by its address and size.
An own record that is withdrawn remains a known write, and its retraction becomes an own record.

Within seconds, the frame of each withdrawn, deleted or superseded record is overwritten in place. It keeps its length and the ID, and replay takes it for a tombstone.

| Fault | Result |
|---|---|
| Crash during the overwrite | The next start repeats it from `erasure.state`. |
| Damaged or unwritable frame | The file is compacted. |
| A crash or a restored file leaves a target beside its retraction | A scan of the index removes it, 2 s after the start and every 4 minutes. |

Old blocks can survive beneath the files, as in a copy-on-write file system or an SSD. Earlier releases did not erase, so an upgrade compacts the log once.

### Verification

These reads open the file by its name and bypass the page cache (`O_DIRECT`), with the alignment that the file system reports. A read that it refuses is repeated through the cache. On macOS, `F_NOCACHE` still returns pages that are already cached.

| Reader | What it reads |
|---|---|
| Confirmation of a handoff, a `leave` or a recheck | Each offered record, after its offer arrives. One that is not intact is requested from the sender. Waiting offers share one pass in log order, with reads of up to 4 MiB. |
| An author's audit | Nothing, unless the disk has errors. The index answers, and the scrub finds damage. |
| Append of a record that is already stored | The stored copy, which is replaced unless it is intact. |
| Background scrub | From 2 minutes after the start: the whole log in a cycle at 45 kB/s, which takes 3 hours for a million records and 2.6 days for 10 GB. A restart resumes at the start of the current file. Within 7 minutes: the bytes that this process has appended, and the whole log after any finding of damage. |

### Faults

| Fault | Result |
|---|---|
| SIGKILL or power loss | Nothing acknowledged is lost. An unacknowledged operation may take effect in part. |
| Flipped byte in a record's frame | That record leaves the index when a read, scrub, replay or compaction reaches it. The peer fetches it again. In replay, the checksum locates the byte, which identifies the record; wider damage is reported on the whole ring. |
| Flipped byte in a receipt or in tombstones | Its records are saved or handed off again. |
| Damaged own record and receipt, or pending write | See Writes after damage. |
| Read error, or a log file that vanishes while the peer runs | The read fails, the record stays indexed, and the status lists `disk_read_failed`. If it is unreadable 30 s later and the disk takes and returns a write, the record counts as damaged. It returns within about 2 minutes of becoming readable. The file is kept until each such record is readable or stored again. |
| Read error during replay | The store reports damage on the whole ring, and appends continue in a new file. The old one is kept until it is readable, and its records then return. |
| Log file that cannot be opened at a start | The start fails and names the file. If the error lasts, move the file out of the directory. |
| Missing or truncated log file at a start | The store reports damage on the whole ring, and the peer catches up. |
| A backup copied over the directory | Its records are kept: replay ignores the tombstones in files after the one that `log.end` names, or after the first if `slice.state` is from 0.2.0 or earlier, which also restores every replica of the first file. `log.end` keeps the position of the last one, so that compaction and a rebuild ignore them too. A leftover snapshot is rebuilt, and its own records that the log lacks are `lost` or fetched again. |
| Missing `author-key.state` | The start fails until the key is restored or imported. |
| Removed newest log file | Appends continue in a new file. |
| Failed commit, or a moved or unmounted data directory | The peer is at most `partial` and confirms nothing until a commit succeeds. It tries one every 2 s, and then catches up. |
| Crash after damage was found | Each start reports damage on the whole ring, until the peer has stored the consequences in `voters.state`. |
| Failed write or fsync | The operation fails, the file is truncated to its durable length, and appends continue in a new file. Nothing is acknowledged until the truncation is durable. |
| Full disk | New records are refused. The peer shrinks its slice to what fits, hands off the rest and compacts. If the reserve is unavailable too, that waits for free space. |

A loss goes unreported only if `log.end` is lost or outdated too, as in an older image of the whole directory. The catch-up of every start repairs it.

A directory can use 1,048,576 log file numbers, which is 64 TiB of writes at the default file size.
