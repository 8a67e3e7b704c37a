# One repair queue

## Problem

Gossip, handoff, merge rounds, the recheck, the audit and the counting of slice copies each had a loop, a backoff and a pacing rule:
1,063 lines and 20 durations. None knew the others' results, and three faults lay between them.

| Fault | Cause |
|---|---|
| `leave` succeeded with the only reachable copy | Handoff skipped own records, and `leave` did not wait for the recheck. |
| A full network deadlocked and moved 440 to 480 MB a minute (real processes) | A handoff confirmed only whole batches. Every holder lacked one record and had no room for it, and was sent it again and again. |
| An author's restart caused a burst | The recheck sent every ID to every holder at once. |

## Design

Handoff, recheck and audit differ only in which records they list and how many machines must confirm. They became one job, and `leave`
adds own records to the handoff's list. An I/O-free scheduler keeps a due time per range and task.

| Choice | Alternatives and why not |
|---|---|
| Offers carry sizes, and the receiver declines what does not fit | An advertised `is_full` flag is stale, and says nothing about a batch larger than the remaining room. If the sender chooses by a reported room, the receiver does not learn which records it lacks. |
| Declined records leave the sender's digest | Otherwise each round with a full peer fails, and the fallback round sends the bodies anyway. |
| A handoff starts with a probe | An audit step is often one record. A stream would cost a handshake, and the write service's `Check` reports no chunk state. |
| An author is responsible until 4 other machines have a save, not 7 | It is the threshold of handoff, and gossip spreads a record from one holder. Own records in the slice need no check at all. |
| Due times are multiples of their interval | With plain delays, each job would split the range map for good. |
| Tasks share slots only where they would repeat each other's work | Under strict priority, a handoff of an hour would starve gossip. |

## What failed

- Each round first had its own budget of room. Concurrent rounds then sent 8.6 MB, counted at both ends, to stores that took about 5.4 MB
  (simulation). Rounds now reserve room jointly.
- At first only the initiator could ask for offers in a catch-up. A peer with room then uploaded 14 MB in 2 minutes to full sources, and
  never became complete. Either side can now ask.
- Letting peers that exceed their quota count each other for a withdrawal, by distance, changed nothing in 5 of 6 seeds of the 30 MB
  case below. It was not kept.
- An isolated group still fetched 2,518 of 3,003 surplus records in one seed, in the second between its upload and the next resize.

## Results

Simulated campaign, seeds 0 to 107, on the commits before and after the queue (58713d5 and 54ec520). Both pass every seed. Faults draw
from the same generator as peers, so a seed does not give both the same run.

| | Loops | Queue |
|---|---|---|
| Convergence, p50 / p99 / maximum | 13 / 91 / 116 s | 11 / 114 / 121 s |
| The same after a heal (41 and 40 runs) | 15 / 67 / 67 s | 12 / 121 / 121 s |
| Datagrams of the sync and write services | 3.11 + 0.54 million | 3.23 + 0.41 million |
| All datagrams | 11.77 million | 11.60 million |
| Handshakes | 128,664 | 128,073 |

At f7c349f, seeds 0 to 299 converge after a heal in 12 / 117 / 121 s. The log of the slowest seed, 77, shows damaged records until about then,
so it probably waits for the first scrub, which starts after 120 s.

| Simulated | Before | After |
|---|---|---|
| An author of 32,000 recent records restarts among 40 peers: bytes of all peers in 5 minutes | 9.7 MB | 1.7 MB |
| The same: the busiest 5 s, against about 20 kB when idle | 8,093 kB | 75 kB |
| 5 of 40 peers return from isolation: records fetched outside their final slices | All, in 3 seeds | 0 to 5%, in 6 seeds |

The code has 1,422 lines without tests, which is 359 more than the loops had, and 4 durations. Two more durations are in the write path and
in catch-up. The added lines are the scheduler, the status, confirmations per record and the departure's own records.

## The full network

Real processes, one run each: 20 members with 10 MB each, and an author that writes records of 20 kB and is killed after 90 s. Each member
then writes one record a minute.

| Burst | Version | Saved of the burst | Members that can save, per minute | Traffic per minute |
|---|---|---|---|---|
| 20 MB | f7c349f | All | 16, 11 | 356, 111 MB |
| 20 MB | 54ec520 | All | 20 in each of 10 minutes | 0.2 to 0.6 MB |
| 30 MB | f7c349f | 73% | 0, 0 | 480, 439 MB |
| 30 MB | 54ec520 | All | 11, 13, 8, 7, 7 | 14.8, then 0.3 to 0.4 MB |
| 30 MB | 998e95d | All | 13, 12, 10, 12, 15, 14, 14, 12, 12, 7 | 6.8, then 0.3 to 0.5 MB |

The target was a majority 10 minutes after 30 MB, and it is missed. Handoff now frees space so quickly that the whole burst is saved, and the network
is then really full: its 7,900 copies take about 86% of the usable quotas. A quota covers about 28% of the ring, and a slice is contiguous.
One peer in five needs more than that to be the fourth holder of an address (arithmetic), so it may neither withdraw nor store more.
In a simulation at a tenth of the size, 5 to 7 of 20 peers end full, and a write needs 3 holders among the others. Lifting that needs slices
that can move or split, or a limit on each author's share.

A share of the quota for the peer's own records (1/32, at most 16 MiB) turned every `507` into a pending write, which is on disk and is retried. It did not
raise the count of saved writes: three runs ended with 9, 13 and 5 of 20, since the holders are as full as before. [A headroom for occasional authors](full-network.md) later did.
