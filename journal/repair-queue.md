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

## The design at 47e6cf01

### The repair queue

One queue runs all repair. Its work follows from the index, the receipts and the slice, so a restart loses none. A range is visited
again soon if its job repaired something, and otherwise less often.

| Task, by priority | Goal |
|---|---|
| Gossip | Each chunk is compared with a random holder about once a minute. That also joins the records of both sides after a heal. |
| Handoff | Each replica outside the slice is confirmed by 4 complete holders on other machines, and then deleted. That includes the pending writes that a peer has taken for lack of holders. |
| Audit | A holder has each own save outside the slice. |

The audit exists because `lumen recover` can abandon every replica of a save, and asks only the authors that it reaches. Every 4 minutes, an author reads the lineage of each range that has its saves,
and offers them again if that has changed. It offers all of them after a start or a resume, and daily, at about 20 B each.
An audit within 3 minutes of a start or resume, or one that a holder without a quorum has confirmed, is repeated, because that holder may lack a retraction.

### Delivery

Handoff and audit are the same job with different records and thresholds. Invariants:

1. A confirmation is for one record, so a full holder confirms those that it has and is sent no others.
2. It counts once per machine, never for the own machine, and only if the holder had the required chunk state throughout the round.
3. Nothing is deleted if the slice has grown since the job began, and the slice does not grow during a deletion.
4. Own records are never deleted, except for a retraction, with which a holder answers a withdrawn record.
5. A deletion or a departure counts the machine ID in the holder's response.
6. A job's confirmations expire after 5 minutes, and at a suspend, pause or isolation of the peer that collects them.
7. Holders are asked one after another. A slow one keeps its round while the next is asked: after 15 s, and 4 times as long for each further one, unless the own upload limit is the cause.

```mermaid
sequenceDiagram
    participant P as Peer
    participant H as Holders on 4 other machines
    opt lumen leave
        P->>H: Advertise a maximum length of 0 and an empty target range
        H-->>P: Grown slices once they are complete, and voters without this peer
        P->>P: Withdraw the slice
    end
    P->>H: Handoff round: Offer of IDs and sizes
    H-->>P: Selection: requested and declined records
    P->>H: The requested records
    H-->>P: Summary with chunk states, after fsync
    P->>P: Store the voter histories, delete the confirmed replicas
```

### Leave

`lumen leave` is a handoff of the whole slice, which also delivers every own record of any age. It succeeds once the peer is no voter, no write is pending and
every record has its 4 confirmations. The last count excludes concurrent writes, and from then on the peer refuses them as `unavailable`.
A peer cannot leave while its status lists `lost_writes`, or while a part of its log is unreadable, because that part may hold the only copy of a record.
To give such a part up, stop the peer and replace the file with a copy made by `ddrescue`.
An empty store that has been `complete`, but not since its latest start or damage, may have lost records, so it waits for
other holders like any store. Any other empty store only hands over its votes, for which their ranges need a quorum.

After a timeout, or when the client disconnects (Ctrl-C), the peer takes its slice again.
