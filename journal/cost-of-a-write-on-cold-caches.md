# The cost of a write on cold caches

## Problem

At 69876ded a write cost 10 ms of CPU time in all peers together, 28 packets, 384 system calls and 22 fsyncs, against targets of 3 ms and 20 packets.
The changes here remove **6 to 8%** of the CPU time of the write path, half of its file checks and 1.7 fsyncs. They do not reach the targets.

Figures are from real processes on a tmpfs and on loopback, at the design's 0.075 writes/s per peer, unless they say otherwise. The builds had frame pointers and no link-time optimization, and the machine had a load average of 150 to 600.

## Where it goes

Subtracting the idle rate did not work: it drifts for minutes after a ring has formed, and gave 7 to 19 packets for a write that takes 25. So packets were counted by their kind, and samples by their call stack.
Two builds are compared as two rings of 110 peers **on the same core at the same time**, which gives both the same caches and the same noise. The second ring and the profiler inflate all figures.

| µs per write, in 3 periods of 30 s | Before | After |
|---|---|---|
| Author, with HTTP and the look-up | 2,367; 2,098; 2,277 | 2,324; 2,019; 2,168 |
| Coordinator and 5 voters, without their appends | 4,070; 3,713; 4,065 | 4,088; 3,723; 4,012 |
| All appends | 1,326; 1,223; 1,356 | 1,175; 1,088; 1,159 |
| Sending pushes | 497; 471; 493 | 430; 408; 417 |
| Verifying and accepting pushes | 881; 791; 896 | 529; 530; 586 |
| **Sum**, without receiving datagrams and the scheduler | **9,140; 8,296; 9,086** | **8,545; 7,768; 8,341** |

The later build also has the first changes to idle timers and to the router, which these rows do not include.

The packets are 10.5 between the coordinator and the voters, 8 to 10 for pushes, 2.7 between the author and the coordinator, and 2 for the look-up. A third of those for pushes are second hops.
The fsyncs are 4 at the author, 2 at each of 6 voters, and the rest for pushes.

A voter spends about 500 µs, of which its two Ed25519 operations take 100. The rest is some 30 steps of 3 to 25 µs each, such as 25 µs for a ballot with one range. Each runs once per wake-up, on caches that other processes have emptied.
So removing a step often moves its cache misses to the next: one `stat` of the reserve takes three quarters of the time of the 4 system calls that it replaced.

## Changes

| Change | Own gain |
|---|---|
| An open file keeps its ID, and the length of the reserve is one `stat` | 9 system calls per append instead of 15, and 39 `statx` per write instead of 77. With the next row, appends take 12% less time. |
| A voter stores its buffered pushes together with the record that it acknowledges | 19.4 fsyncs instead of 21.1 (simulation); 18.7 instead of 19.7 on real processes |
| Up to 32 records are verified inline, instead of 4 | No compute thread for pushes. With the row above, 300 µs less, of which part moves to the voters. |
| Pushes wake their sender and their receiver on the shared ticks or at their deadline, instead of every 0.5 or 1 s | 70 µs |
| The first attempt takes a short request's records from memory | One disk job of the author's 3 |
| The author verifies a coordinator's acknowledgements in one equation | 193 µs instead of 225 (separate runs). I had expected half: on cold caches the arithmetic is the smaller part. |
| Disk threads stay for 10 s instead of 3 s | Not measured. Without periodic disk jobs, a holder would start a thread for each batch of pushes. |

`write_costs` in the simulator tests the second and the fifth.

**Two mistakes that existing tests found.** The first version kept a record in memory until its first attempt, however late. A paused author then saved a record whose own copy had been destroyed meanwhile. The copy now lasts only while its request runs, and for 1.5 s at most.
And pushes that waited for the next tick could be 2 s late at each side. They now wait for the tick or their deadline, whichever is first.

**Bulk paths.** A catch-up of 10,000 of 100,000 records, unshaped and with all peers on one core, took 574 ms before and 595 ms after at the median of 7 alternate runs, and 1,654 and 769 ms at most.
Three alternate imports into 8 peers on one core were 7 to 15% slower after, but so was the command, which these changes do not touch. Run at the same time on one core, the two builds were within 0.6% of each other in rows per second, 3 times.

## Built and rejected: one voter pushes

An address has about 5 public coordinators, and a holder gets pushes from about 10, so a message has 3 or 4 records. In [this patch](delegated-pushes.patch), the coordinator lists the other holders in its request to the public voter with the lowest ID, which pushes in its place.
By arithmetic that would halve the messages.

| | Coordinator pushes | One voter pushes |
|---|---|---|
| Push messages per write | 4.3 | 3.5 |
| Their packets | 8.1 | 7.3 |
| Writes saved in a simulated 100-fold burst, where a test requires 600 | 707 | **587** |

The bytes alone need 4.6 datagrams, so little was to be gained. By reading, the loss in the burst comes from late pushers: the coordinator then pushes too, so an overload doubles the pushes.

## Not built

The gains are arithmetic.

| Design | Gain | Cost |
|---|---|---|
| No spare, and a hedge after 130 ms | 8% of the CPU time, 2 packets, 2 fsyncs | Each late voter delays a write, so the p99 rises. |
| Twice the delay of pushes | 7%, 2.5 packets, 1.5 fsyncs | Holders differ by 80 records, which can add a round trip to each catch-up. |
| A MAC instead of a signed acknowledgement | 4% | At 40,000 peers the author and the voters are strangers, and a key agreement costs more than a signature. |
| No fsync of `log.end` | 9 fsyncs | [A loss after a power failure goes unnoticed](cost-of-a-write.md#one-fsync-per-append). For pushes alone it would be safe until a round or an offer vouches for the copy, and each of those would then need the fsync. |
| A log with a zeroed tail, so that an append needs no journal commit | On ext4, `pwrite` and `fdatasync` took 45 to 49 µs of CPU time instead of 79 to 95 (measured), for 10 of a write's fsyncs | Recovery, erasure and the quota take the file's length for the log's. |
| A sorted vector in `RingMap` | 2% | A descending list of ranges from another peer would take quadratic time. |

## Latency

Among 200 simulated peers in the home network, without a limit on CPU time, a write took 231 ms at p50 and 355 ms at p99 (1,200 writes, one seed). Each further hop of a look-up adds 80 ms.
That suggests that the p99 of 2.4 s among 40,000 peers comes from busy machines, and not from the protocol.

With 1% loss it was 251 and **816 ms**. By reading, a lost datagram between the author and its coordinator costs 0.6 s until the author asks the voters itself. A retransmission after 0.4 s would need a later hedge, which a dead coordinator would then cost.
