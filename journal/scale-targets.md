# The targets for a large network, and where each stands

Each figure is from one run of real processes in the home network, unless it says otherwise. Misses are bold. [scale.md](../docs/scale.md) has the largest runs.

## What one machine serves

The method is [`lumen-bench requests`](cost-of-a-write.md#the-figures-at-47e6cf01) without link-time optimization, on a busy host. These figures are from before 47e6cf01, and were not measured again.

| Measure | Target | ab73845 | Now |
|---|---|---|---|
| A write: packets | 25 | 57 | 22 to **32**; **28** among 200 peers |
| A write: CPU time | 6 ms | 21 ms | **9 to 11 ms** among 40 peers, **16 ms** among 200 |
| A write: fsyncs | 12 | 34 | **21** |
| A miss: packets; CPU time | 25; 6 ms | 132; 28 ms | 13 to 17; 5 to **8 ms** |
| Writes/s of one core with 40 peers | 80 | 23 to 27 | 97 |
| p99 of a write; of a read, among 12,000 peers at 0c3ce6e0 | 0.6 s; 0.6 s | 1.1 s; 0.9 s among 4,000 | **0.8 to 1.3 s; 0.7 to 1.1 s** |
| An idle peer: CPU time per second; disk reads | 0.5 ms; 50 kB/s | 1.2 ms; 1 MB/s | **1.0 ms** when empty, **3 ms** with a full store; 45 kB/s by the scrub's limit |

| Miss | Cause | Tried |
|---|---|---|
| Packets | A quorum and one spare are 6 exchanges, and each one through a forwarder costs double. A large ring adds the look-up. | [A coordinator, batched pushes, and no hole punching at a first contact](cheap-requests.md) halved them. |
| CPU time | A write wakes about 12 processes with cold caches, and no function has over 12%. | [Fewer signature checks, and one worker thread](cost-of-a-write.md#cpu-time), both within the noise. |
| fsyncs | An append syncs the log and then its length. | [Four designs with one fsync](cost-of-a-write.md#one-fsync-per-append), on paper. Each leaves some loss of acknowledged records undetected. |
| p99 | A look-up's hops, each with a chance of a forwarder or a departed peer. [The model](../docs/scale.md) gives 1.0 s for 400,000 peers. | [A look-up reply in one round trip](cost-of-a-write.md#a-look-up-took-a-round-trip-too-many) lowered the medians by 0.1 s. |
| Idle CPU time | [Ten loops wake the runtime 12.6 times per second](rehearsal-with-voters.md#an-idle-peer). | Nothing. One shared tick would save a third (arithmetic), which still misses. |

## Failures at 40 peers per core

| Case | Target | Now |
|---|---|---|
| Recovery after a merge of 20 groups, and after a restart of 400 peers on one core | Both recover | After 31 s, on 4 cores; after 207 s. On loopback, at 295053c0. |
| A partition into halves for 10 minutes, with full stores, at 3b4432af | Slices grow by under 3% of the archive | **5.5%** at members |
| 30% of 4,000 peers return at once, at 3b4432af: p99; write p99 | 6 s; double | **28 s; 18 s**. With 8 full stores per core, **7.7 s; 2.1 times**. |
| 5% of 12,000 peers die, at 0c3ce6e0: catch-up p99; write p99; saved in time | 3 s; 1 s; 99.9% | 1.7 s; **1.4 s**; 99.97% |
| 100 times the load for 20 s, among [4,000 peers](run-of-40000-peers.md#100-times-the-load) at 4efa70bb | Normal within 15 s | **50 s** |
| 100 times the load for 20 s, in single writes | Normal within 15 s | **20 s** among [400 peers](burst-collapse.md#real-processes) at 2860cd4d, with 98% saved from 10 s on. 5 to 15 s in simulation. |
| The same in large batches | | **Not within 30 s** |
| A round in agreement under faults | 16 kB | At most 8.0 kB in 100 simulated runs with packet faults, at 2860cd4d |

| Miss | Cause | Tried |
|---|---|---|
| Growth in a partition | Probably the ranges that are left on fewer than 4 machines, or 6 with a quorum, which are repaired at once. Some disks of that run were full, and it was not traced. | [No growth without a quorum, and a grace period of 10 minutes](slices-under-quorums.md#growth-without-a-quorum), from 36%. |
| A mass return | CPU time. 12 returns per core verify 120,000 signatures and serve as many records, beside 12 starts and joins. | [Fewer advertisements, checks and probes](mass-returns.md), and [a budget for membership](membership-budget.md), from 59 s. The faster verification of 0.3.0 has not run at this size. |
| The write p99 after a loss | It is 0.8 to 1.3 s without one, and a dead coordinator adds the hedge delay of 0.6 s. | A busy author avoids a coordinator at which its requests accumulate. An idle one cannot know. |
| A burst of single writes | Probably the estimate of demand: a busy author sheds load until it has decayed, for up to 10 s. | [A margin on hedges, slower growth and a wider delay signal](burst-collapse.md#attempts) ended the collapse in simulation. |
| A burst of batches | An idle author admits its first batch whole. | [Several rules of admission](burst-collapse.md#not-fixed-batches). |

### A peer that joins in a partition

Six such peers had fetched 74% of the archive, where their usual slices are about 20%. A new slice reaches to the 12th online machine, which on one side of a partition is at least twice as far, and the hysteresis then kept it.
While some known range has a `partial` holder and no `complete` one, a new slice now reaches only to the 6th machine. The peer stays in the state of a join meanwhile, and takes its usual length 30 s after the heal.
In a simulated ring of 43 peers, three new slices spanned 33, 18 and 25 peers before. Now they span 14, 11 and 10 in the partition, and 14, 14 and 16 afterward.
The first version had no such delay, and grew to 33 and 25 at the heal, because the quorums return before the view has refilled. Its test had passed with peers that never joined, which only a run without the fix showed.
The bound of 4 times the neighbors' median could not do this: it ends with the first complete chunk, and a bound near the median would cut a third of all ordinary slices. It has not run on real processes.

## The full network

[40,000 peers](run-of-40000-peers.md) ran on 500 machines instead of 1,000. That entry has each miss and its cause.

## Queries of the whole ring

25 instances of `lumen-bench machine` ran 1,000 peers on one busy host, at 2860cd4d, with 500,000 records and one write per second. `lumen-bench queries` exported through one of them.

| Query | Target | Measured | Read, of the archive |
|---|---|---|---|
| One author's 100 records | 10 s | 5.7 and 4.4 s | 0.05% |
| A species, 1% | 10 s | 6.4 and 4.8 s | 109% |
| An area, 1% | 10 s | 6.0 s | 109% |

The slices had about 1% of their full size, so these are the times of look-ups and votes, not of scans. The second export of the species had 5,139 records where the archive has 5,138, and the others were exact.
The comparison does not know the concurrent writes. They come from the same generator, so one of them has that species every 100 s, and a right export must list it. Its ID was not checked. The network stopped before the other repeats.

For 40,000 peers there is only [arithmetic](concurrent-listings.md#40000-peers): 1.5 minutes for an author and 3 for a filter with few matches, against a target of 5. A filter takes **15** with slow disks, because one holder scans each part,
and **over 11** if it matches 1%. A repeated export with a cursor and a filter was not measured again.

## Four simulated runs with late writes

| Seed, at 47e6cf01 | Cause | Remedy |
|---|---|---|
| 1000720609 | The only public peer on one side of a one-way partition took itself for being behind NAT. Its observers passed every dial-back to peers that they still heard and could not reach. So two peers had no introducer. | A peer without an introducer asks the last observer of a check to dial back by itself. That proves less, so it counts as public only while it has no introducer. |
| 1000721824, 1000721863 | Under jitter, a dozen records were refused after exactly 6 s, which only an author that sheds load does. | [A burst is no sustained demand.](burst-collapse.md#attempts) The change reshuffles these seeds. 100 new ones with packet faults had no refusal. |
| 1000720879 | A range with 3 voters lost its quorum, and the writes lacked only that. | It belongs to [the changes of voters](voter-changes.md). |
