# Round trips, CPU time and fsyncs of a write

Figures are from real processes without link-time optimization, on a machine with a load average of 50 to 90, unless they say otherwise.

## A look-up took a round trip too many

Among 4,000 peers, a read took 0.27 s at the median, which is 3 round trips. The reply of a look-up was meant to fit the 3 datagrams that an unvalidated address may get. But records had grown to 190 B with two introducers and the voters' fields,
and 34 to 38 of them took 6.2 to 7.7 kB. So the last hop needed an address validation and 7 datagrams.

The IDs of introducers repeat, and zstd brings the same replies to 3.0 to 3.5 kB (96 peers). That is still at the limit, so the query is now padded to 2 datagrams, for a reply of 4.4 kB. Narrower ranges would have saved that datagram, and doubled the requests of an import.
Among 4,000 peers, with other changes too, the median read went from 0.27 to 0.19 s and the median write from 0.40 to 0.30 s, in one run each.

The peer that has just answered is now the preferred coordinator, because it is known to be online. That was not measured by itself.

## An author as its own coordinator

The writes during `lumen-bench catch-up` had gone from one round trip to two, because a busy author always used a coordinator. An author that holds the record knows the voters as well as any coordinator.

| It coordinates if it is | Result in simulation |
|---|---|
| A holder | 18 datagrams per write at an author of 5 writes/s, where a test allows 15 |
| A holder with at most 2 writes/s | 35.1 packets per write, where a test allows 35. Each holder then pushes too rarely to fill a batch. |
| **A public one of those** | Both tests pass. |

In one run of that benchmark with a small slice, the median of 6 to 8 writes went from 169 to 92 ms. In a large ring an author is rarely a holder, so this gains nothing there.

## CPU time

40 peers on one core take 9 to 10.5 ms per write at 40 and 80 writes/s, and about 8 ms when saturated, before and after these changes. The target is 6 ms. Under a higher load of the machine it was 14 ms, with 360 system calls and 114 context switches per write.

| Share of that profile | |
|---|---|
| Parking and waking threads | 12% |
| The coordinator's fan-out, without signatures and sending | about 6% |
| Signatures: of records; of acknowledgements | 6%; 7% |
| Sending; receiving | 6%; 6% |
| Appends | 6% |
| The HTTP request | 6% |
| The allocator | 8% |

No part is large, and each runs with cold caches, because a write wakes about 12 processes. The coordinator no longer verifies signatures, which the author does anyway, nor lists the missing voters after each response.
Together they were under 6%, which is less than the noise of these runs. One worker thread instead of 4 made no difference. Only fewer peers per write would reach the target, and a quorum with one spare is already 6.

## One fsync per append

A write still takes about 21 fsyncs, because an append syncs the log and then `log.end`. No design was built, since none detects what two fsyncs do.

| Design | What it gives up |
|---|---|
| `log.end` is written and not synced | After a power loss, a truncation of the latest appends is unnoticed. |
| The same, with a preallocated log whose length is synced | Truncation is found. But after a power loss, damage in the last acknowledged append equals a torn write. |
| The length in the log's header, under the same fsync | The header can reach the disk before the data, so a power loss alone reports damage, and can cost a quorum. |
| A copy of the latest appends in `log.end`, which alone is synced | A truncated log is found or even repaired. But a power loss and an older `log.end` lose acknowledged records unnoticed, where today that file can be lost freely. Erasure must cover the copy too. |

One fsync makes one file durable, so after a power loss no other file can show that this one has gone back. The last design is the nearest, and would give about 11 fsyncs (arithmetic).
At 3 writes/s per core, it would save 30 fsyncs per second.
