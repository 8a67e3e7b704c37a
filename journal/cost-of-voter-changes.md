# The cost of voter changes

Among 4,000 peers, repairs filled the cores after any fault. Figures are from the simulator unless marked, one run per build: 240 peers on 100 machines in the home network, with 25 holders per address, under load.
Temporary counters attributed each request, ledger write and microsecond of CPU time to the task that caused it.

```sh
lumen-sim load --peers 240 --machines 100 --join-seconds 40 --idle-seconds 120 --load-seconds 60 --failure-seconds 60 --partition-seconds 60 --healed-seconds 60 --returns 0
```

## Roofline

A change needs 2 exchanges and 2 ledger writes at each of its 10 voters: the proposal with the collect, and the install. It took 6 exchanges and 3 writes, and an install at every other holder: 72 requests and 39 writes of 2 fsyncs each.
That is a factor of 3. The number of changes was the larger one: [each peer proposed for its own gap](voter-changes.md#one-proposer-per-gap), so a dead voter caused 9 to 25 changes among nearly the same peers, where 1 or 2 suffice.

## One proposer for many ranges

The voters now propose in an order that is equal at all addresses, so the first one takes every range in which it votes. Each of its voters gets one request per step.

| Per peer in 60 s | c54d1c23 | One proposer, one pinger | With two pingers and the changes below |
|---|---|---|---|
| 5% die: changes; their requests; pings; ledger writes | 0.42; 30; 24; 16.4 | 0.05; 4.1; 4.0; 2.9 | 0.04; 3.7; 6.6; 2.3 |
| Partition: the same, with retransmissions | 0.91; 188; 115; 35.7 | 0.35; 38; 11; 14.4 | 0.28; 32; 22; 10.5 |
| Heal: changes; their requests; ledger writes | 0.36; 26; 17.3 | 0.07; 4.6; 3.9 | 0.10; 8.4; 5.1 |
| All packets: 5% die; partition; heal. The load alone has 340. | 681; 2,166; 1,060 | 503; 1,677; 1,039 | 469; 1,194; 856 |

The last column includes membership's budget for pushes. The middle one has three small changes that were not measured alone: the spread no longer repeats the proposal, installs skip suspected holders, and one dead voter of 9 waits 10 s.
The order alone takes the fsyncs for one dead voter among 60 peers from 854 to 320.

**It made full networks worse at first.** An author with a large quota became the proposer for the whole ring, and spread its pending writes to full voters again and again: 4 of 6 seeds of the burst test failed, with up to 2.8 MB sent, against 3 of 6 and 1.3 MB.
Beside a nearly full voter, the nearest holder therefore still proposes.

**It also weakened fast churn,** which the test's two seeds did not show at first. One peer dies every 4.5 s, 30 times:

| Pings | Seeds that lost a quorum |
|---|---|
| The first proposer pings the voters of the failed one's ranges, and the second pings the first | 4 of 12 |
| Both ping the voters, also those named meanwhile; an endangered range shrinks if its successor is dead too | 2 of 24 |
| Before, with each peer's own gap, by [the earlier measurement](voter-changes.md#replacing-a-failed-voter) | 0 of 12 |

In one of the two, five voters died before the first change. In the other, three proposers competed for one range.

## The plan cost more than the changes

I had expected packets and fsyncs to dominate. On real processes, the proposer's task took 17 to 20% of all CPU time in faults: each record of a neighbor started a plan of the whole slice, of 1 to 2 ms.
A peer now plans the ranges that have two earlier proposers only every 4 s, and not at all if their voters are sound. A holder that a history does not name stores it up to 5 s later.

| Real processes: 200 peers, one run each on a busy machine. Milliseconds per peer, of the proposer and of all tasks | 740a5990 | 26370edd |
|---|---|---|
| 30% of the peers are killed | 31 of 185 | 15 of 189 |
| Three quarters are replaced within 15 s | 119 of 600 | 39 of 505 |
| Restart of all | 31 of 309 | Under 6 of 288 |

Membership has over half of the rest.

## Not built

| Option | Why not |
|---|---|
| A collect's equal digest as the vote of the spread | It saves 1 of 5 exchanges per voter, under 1 request per peer and fault, and changes the proof. |
| A probe without an fsync | Recoveries rely on its reservation. |
| No install at the other holders | Each would find a dead voter in its history, and probe. |
| No probe by the monitor after a heal | The catch-up's check repeats it, so 13 of 245 requests could go. A range whose voters are online without votes would then go unreported. |

## Clean shutdowns

| Case | Cause | Change |
|---|---|---|
| 12 of 40 peers stop, and an address keeps 3 holders | It kept all 9 voters, because fewer than 4 would remain. | 3 holders keep 2 departing voters, and 2 keep 1. |
| The 10 oldest of 110 peers stop just after the joins | Their handover takes 4 to 5.7 s, and they left after 3 s. 2 of 3 seeds lost a quorum, probably since a burst of changes takes 5 s to spread. | 8 s: 0 of 3. No shorter test reproduced it, so it has none. |
| A handover of over 20 s, by reading | The process's timeout ended it, without the announcement and the snapshot. | That timeout starts afterward. |

With `--replication 5`, 10 of 20 real peers that stopped at once left 23 and 50% of the ring without a quorum, and now 14 and 17%. Of 6 holders, at most one remains at 11% of the addresses (arithmetic).
A sole voter there would tolerate no reverted disk, and a new holder takes longer to catch up than a shutdown may.

## A ring at the lowest rate limit

20 peers with a limit of 10 kB/s took 135 s at the median to become `complete`, and 6 of 48 seeds over 300 s. The trace showed failing proposals, but the cause was 788 false suspicions in 150 s.
A heartbeat waited in its own peer's queue until its timeout, and each suspicion lengthened all queues. That wait now counts as a queuing delay: 22 to 45 s in all 48 seeds.

## Growth in a partition

Among 4,000 real peers at c54d1c23, about 35 slices grew 30 s into the partition. By reading, they trusted neighbors that still advertised `complete`. No slice now grows for 45 s after a mass loss or its end.
The simulator did not reproduce that growth, so only a unit test shows the rule. With it, halves of 100 peers did not grow in 10 minutes or after the heal, in 5 runs of 4 seeds.

Before that rule, 470 real peers with full stores fetched 24 million records in a partition of 10 minutes, from an archive of about 36 million. By their logs:

| Peers | Records |
|---|---|
| 6 that joined during the partition. Each saw half of the peers, and took 2 to 4 usual slices. | 21.6 million |
| 7 older ones, none of them in the first 5 minutes, and perhaps only at the heal | 2.0 million, or 5.5% of the archive |

The first is open: a first slice could be the neighbors' median while a range in view has no quorum.

## 30% return at once

Real processes: 200 peers on 5 cores of a busy machine, with the emulated home network on the same cores. 60 return, each lacking 10,000 records. The target is a p99 of 6 s, and a write p99 of at most double its 0.3 s.

| Build | Catch-up p50, maximum | Write p99 | CPU time of all tasks |
|---|---|---|---|
| 740a5990 | 15.6, 22.2 s | 9.3 s | 58 s |
| 26370edd | 19.3, 31.8 s | 10.2 s | 63 s |
| The same, with compute threads at nice 10; not kept | 26.1, 29.0 s | 10.8 s | 64 s |

These are single runs, whose differences may be noise. Both targets are missed, because the cores are the limit. Verifying, appending and sending the records take about 22 s of CPU time, which is 4.4 s on 5 cores. Membership takes as much, and voter changes under 5%.
The target needs all work but the records' to shrink to a quarter.

## A proposal that named failed disks

Seed 1000000411 at 5e413c84 left a range without a quorum, with all its voters online. A peer with a failed disk answers a probe with an empty ballot, and the proposer took that ballot's store ID, 0, for the voter's.
Two of four next voters were named so, and could never vote. By reading, this is older than the changes above.
An empty ballot now identifies no voter.
