# Cheap writes and misses

## Problem

In the home network a write cost over 60 packets and a miss over 30, against a roofline of about 18 and 14. The author sent to about 23 strangers. A first request to a peer behind NAT
takes a forwarder and hole punching: 9 packets instead of 2, for a route that is never used again. The voters were also reached by two separate implementations, one in the author and one in the coordinator.

All figures are from real processes under `lumen-bench requests` unless stated, one run each, on a machine with a load average of 50 to 500. The new builds had no link-time optimization,
which overstates their CPU time. [The current figures](../docs/performance.md#single-requests) are in the docs.

| Per request, in all peers | Before: 96 peers | After | Before: 200 peers | After |
|---|---|---|---|---|
| Write: packets | 58 | 27 | 67 | 28 |
| Write: CPU, ms | 20 | 17 | 21 | 16 |
| Write: fsyncs | 34 | 21 | | 21 |
| Write: p99, s | 0.33 | 0.34 | 0.42 | 0.55 |
| Miss: packets | 41 | 17 | 34 | 13 |
| Miss: CPU, ms | 8.5 | 4.8 | 5.2 | 8.0 |
| Miss: p99, s | 0.50 | 0.42 | 0.69 | 0.67 |

The runs among 200 peers subtract an idle rate that was still falling, so they understate the packets of a miss.

## Design

| Decision | Reason | Rejected |
|---|---|---|
| One fan-out, run by the author or by a coordinator | The coordinator gained hedging and repeated votes, and the delegation tree went. | A second hedge inside the old forwarding code |
| Under load, every short write has a coordinator, which asks a quorum and one spare | It knows the voters, and its routes to them stay in use. | The author asks 6 voters itself: it does not know them, and its pushes cannot be batched, because it rarely writes twice to one holder. |
| Without load, the author still asks all voters and pushes at once | It saves a round trip, and the capacity is idle. Fault tests require a save in one round trip beside 3 dead voters. | One mode for all loads. Counting own writes fully as load: a lone author with one write per 2 s then paid a round trip for nothing, which failed a test of write latency. |
| Pushes wait for 32 arrivals, at most 15 s | A batch then has about 3 records at any rate, and two holders differ by less than one sketch of a vote. | A fixed 15 s: at a high rate, the records in flight overflow the list that gossip leaves out. |
| A miss asks a quorum and one spare, with no hole punching at a first contact | The same two round trips as a coordinator would take. | A coordinator for reads: its ballots would need signatures. |
| An author votes for its own write once the others are late | With 4 voters of which one is silent, the write waited 8 s for a change of voters. | Voting always: it reads every record of an import again. |
| A parked write polls by look-up | In a simulated partition, its probes were 4.8 of a peer's 11 futile requests per second. The gain was not measured by itself. | |

## What went wrong

**A voter as the coordinator.** That was the plan, because it saves one request. In the simulated tenfold overload of 30 machines it saved 654 to 783 writes in a minute, where the test needs 900: the 12 oldest peers were voters
and coordinators of nearly everything. Any holder as the coordinator gave 1,220.

**Hedges under overload.** The queuing delay is the lower tercile over peers, so it does not show that only the voters are saturated. About 70% of the authors hedged, and a write took 59 datagrams. The hedge now follows the highest recent latency,
and is recomputed while it waits. A coordinator no longer replaces late voters of a short write, and stops its retransmissions after the save. That gave 1,250 to 1,450.
The same test also requires that no admitted write stays pending for 30 s, and 3 of 6 seeds failed that. Shorter pauses before a retry changed nothing. The queues of the first seconds, 8 s long,
were mostly the coordinators' retransmissions. With the first one after 3 s instead of 0.8 s, all 6 seeds pass and save 1,400 to 1,540. The slowest write still takes up to 29 s.

**A fifth of the writes were never pushed, on real processes only.** The cost per write rose from 30 packets to 47 and 76 over 90 s, while gossip went from 13 to 67 rounds per second. The first guess was that gossip fetched records in flight,
and the window of arrivals was widened for nothing. A log of each record that a round delivered showed 95 records that were missing at nearly all of their holders. On a tmpfs, the coordinator's own append could finish before its future was first polled.
The fan-out took that acknowledgement for the response of an earlier coordinator, which would have pushed. The simulator's disk jobs never finish that early, so no test covers this. The benchmark now prints the rounds and their records.

**The delay of a push first grew with its wait,** because it was measured from the 32nd latest arrival to now. After a burst, every push waited the whole 15 s.

**Three tests passed by timing alone.** A proposer's collect fetched records whose pushes were in flight, so it now waits 2 round trips for them. A listing from the own store read each page and then asked the voters;
it now does both at once. And a founder's disk stalled before its vote was handed over. The proposers now skip their pause of 250 ms while it is the sole voter, which shortens that window and does not close it.

## Costs

- Under load a write takes 2 round trips instead of 1. The median went from 0.09 to 0.17 s among 96 peers, and stayed at 0.17 s among 200.
- For up to 19 s, a saved record is on only 6 voters, its coordinator and its author. If the coordinator dies meanwhile, gossip makes the other copies.
- Every vote of a catch-up or a listing under load finds differences.
- A coordinator dials every holder of a batch over 8 KiB. Imports in a large home network were not measured again.

## What stands in the way

- **fsyncs.** A write takes about 10 appends, and each append syncs the log and `log.end`.
- **CPU.** The profile of 40 peers on one core is flat: no symbol of the peer has 2%, the kernel has over a third, and the allocator about 6%.
- **A change of voters still copies an author's pending writes.** A vote may leave out only a record for which the store has never voted, and the same record can be submitted through two peers.
  So the proposer would have to learn from its collect which of its own pending writes every voter lacks. That was not built.
- **A batch over 8 KiB that is saved by a retry is not pushed,** so the holders beyond its quorum wait for gossip. [Smaller ones are](faults-of-merged-changes.md).
- **Half of the public peers dying at once** left 9 of 210 writes pending in one run among 96 peers. Public peers are preferred as voters, so a range may have lost its quorum. It was not traced, and not run on the earlier code.
- **Listings of the whole ring** still proceed range by range.
