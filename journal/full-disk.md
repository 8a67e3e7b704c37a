# Recovery from a full disk

The quota leaves room for deletions, but the disk can fill first: it may be smaller than the quota, or another program fills it.
[A review](code-review.md) found that tombstones, compaction and the slice state then all fail, so the store could never
shrink. Reading the start-up code showed more: without space for its PID file, the peer did not start at all.

## Options

| Option | Verdict |
|---|---|
| Remove log files without live records | Not built. A file holds records of the whole slice, so a shrink empties none. |
| Punch holes for deleted records | Not built. About 10 records share a block; after deleting 30%, one block in 170,000 is free (arithmetic). |
| Refuse records while free space is low | Protects only against the store itself. Used near the quota, where a reserve file would exceed it. |
| A preallocated reserve file | Chosen, in c65a288. |

A reserve alone frees nothing, because a full peer has no replica outside its slice. So the reach follows the disk, but only once it
has been full. It uses the store's size plus the free space, which handoff does not change; free space alone would be a feedback loop.

## What failed

- The first reserve counted one snapshot and took the quota's own reserved part. Three tests failed with a full disk: a snapshot
  that has grown keeps its space, and near the quota the reserve and a temporary snapshot together exceeded it.
- Three older tests encoded the former behavior. Two assumed that a full peer keeps its slice, and one that there is no reserve.

## Results

| Test | Result |
|---|---|
| Simulated peer with 2,000 records and no free byte, then 500 more | Holds its whole slice after 32 s, at 69% of the ring; grows back when space returns. Fails if the reserve is never released. |
| Real peer restarted on a full tmpfs of 8 MiB, 1,000 records behind | Starts, hands off and holds its slice. The whole test takes under 6 s. |
| Growing a reserve to 140 MB, about that of 1 million records | 77 `fallocate` calls: 2 ms on the virtual disk, 155 ms on tmpfs (one run of the calls alone) |

A program that takes every freed block at once can still win the borrowed space. Copy-on-write file systems were not tested, and
the free space that the store reads ignores per-user disk quotas.

## A lowered quota

A process test lowered the quota of a 12 MB store to 8 MB. It failed once: the status reported under 8 MB while the files had 19.8 MB.
It usually passed because the state lasted for only an fsync. Reading the code gave three faults:

| Fault | Fix |
|---|---|
| `open` kept the reserve of the old quota, about 14 MB, until the first append or the end of the first compaction. | `open` shortens it. |
| The reserve left room to compact a file of 1/32 of the new quota, but the old file was 50 times that. | It leaves room for the longest file. |
| `directory_bytes` omitted a compacted file from its `FileRemoved` frame on, before its removal. | The file counts until the removal is durable. |

Two tests on the simulated disk check the sizes after each operation of a compaction. Both failed before the fix.
