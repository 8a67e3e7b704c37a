# Admission by reported backlog, and one retry budget

## Problem

[One burst saturated a half idle ring for good](bugs/moderate-burst-is-never-refused.md). [The controller](load-controller.md) inferred load from round trips, which also grow with distance, jitter and
loss. To refuse no write on a home link, it had gathered exemptions: a minimum demand, 50 free records, a share of writes in the traffic, a constant part of the delay. A moderate burst by all authors fitted into them.

## Design

Every datagram states how long its sender's datagrams wait. That measures load and nothing else, so the exemptions and the margin on hedges are deleted. [The protocol](../docs/protocol/writes-and-reads.md#load-control) has the rules.
Under the normal load the ring's backlog was 0 to 5 ms, and in a tenfold burst 350 to 440 ms (real, 250 peers).

## Real processes

All peers share one core, 4 of 5 are behind a firewall, and each has the design's load. Each row is one run, on a host whose other cores were compiling. "Normal" means 20 s without a failed request or one over 5 s.
The builds include the other work of that hour, above all the age limit of the queues, so **no row shows the gain of admission alone**.

| Build | Trigger | Peers; busy before | Normal after | Requests without 4 copies |
|---|---|---|---|---|
| 46f1603d | 10 times the writes for 20 s | 300; 66% | Not in 180 s; 2% saved | 1,321 |
| A: the mean backlog of responses | The same in batches of 100 | 300; 93% | Not in 180 s; 94% saved | 35 |
| B: the longest backlogs of all datagrams; target 125 ms | 10 times for 20 s | 250; 64% | 15 s | 0 |
| B | The same in batches of 100 | 250; 61% | 15 s | 0 |
| B | Halves for 90 s | 250; 73% | 75 s | 0 |
| B | Restart of all | 250; 69% | 125 s | 0 |
| B with a target of 60 ms | 5 times for 90 s | 250; 66% | 10 s | 0 |
| B with a target of 60 ms | Halves | 250; 66% | 75 s | 0 |
| C: target 80 ms, cheaper peers | Halves | 320; 50% | 110 s | 3 |
| C | Return of 30% | 320; 49% | 105 s | 1 |
| D: C, and repair slows down first | Halves | 320; 53% | 140 s | 4 |
| D | 10 times for 20 s | 400; 65% | 50 s | 0 |
| E: 456f4e5d | Halves | 250; 43% | 80 s | 1, untraced |
| E | 10 times, and later no load | 250; 41% | No write stays pending | Not counted |
| F: E, and [a slow minority does not count](bugs/slow-minority-refuses-writes.md) | 10 times for 20 s | 350; 68% | 10 s | 0 |

At 5 times the load, the ring saved 44 to 62 of about 94 writes per second throughout, on a core that was 99 to 100% busy. By arithmetic from the idle and the normal load, its capacity was about 45.

**The targets of 15 s and 60 s are missed once the number of peers is raised.** A cheaper idle peer leaves less room per peer, while recovery costs what it did. In a partition, the core stays saturated, so the views
shrink only after 70 s, just before the heal. Then two thirds of the peers are `partial` and run checks, while 900 pending writes are retried. After a burst, the core stays full for a minute, and
a few writes wait over 5 s for their tokens.

## What failed

| Attempt | Result |
|---|---|
| The mean backlog, from responses only | The idle peers behind NAT diluted it, and late responses did not count. 36 of 45 batches were admitted (row A). |
| A retry costs 15 instead of 5 in an overload, which counts for 8 s; background work may slow to 3% | Simulated, 121 instead of 58 writes of a burst were saved. Real: after a heal the outboxes drained so slowly that the ring was not normal in 180 s. New writes took the capacity that pending ones were denied. |
| Repair waits up to 60 s for the end of an overload, and a retried attempt costs 5 requests | Real: 140 s instead of 110 s after a heal. Reverted. |
| A client's pending write polls only while half of the budget is left | Simulated: 3 to 40 writes of a burst stayed pending. |
| A batch needs tokens only during a backlog | Simulated: large batches passed in the gaps, and up to 88 records were pending 30 s after the load. Now a batch needs a gap of 50 ms per record, up to 4 s. |
| A request target of 125, 80, 60 and 40 ms | Simulated, 60 s of tenfold load: 1,247, 1,097, 924 and 787 saved. 125 ms left writes pending. |

## The simulator's model

`tests/collapse.rs` needed three models. A fixed capacity per machine overloads the most senior voters under the normal load. One FIFO for all peers of a core delays every hop alike, so nothing succeeds under any rules.
The third gives each peer a FIFO, and equal shares to those with work. It is harsher than real processes, because a forwarded or refused packet costs as much as a write. At 30% utilization, 46f1603d collapses in a burst: it saves 2 of 135 writes
30 to 60 s afterward, and 133 writes in all miss their 4 copies (450 with a FIFO of 30 s). The present rules save all 135, and none misses its copies.
At 60% they recover in time from no trigger, and the tests are expected failures. After a heal or a mass return, they miss the 60 s at 30% too. Heartbeats, comparisons of views, pushes after false suspicions and registrations then take over half of the capacity, and few of them count as retries.

## Not solved

- Batches that arrive at idle authors at the same moment are all admitted, because no backlog exists yet.
- A backlog of verification or of the disk is not reported, unless it delays datagrams.
- Timeouts still grow with the inferred queuing delay, and the outbox keeps its own limit on concurrent retries.
- `hundredfold_burst_on_unequal_processors_ends_within_15_seconds` has little margin: its slowest write takes 18 to 29.6 s of 30 (5 seeds). With a target of 80 ms instead of the present 65, 3 of those seeds left writes on 4 machines but unsaved. The slow write is untraced.

## The two large tests

At 456f4e5d, `test_ring_recovers_from_a_burst` and `test_outboxes_drain_after_all_requests_have_stopped` failed in one run each. They ran an unoptimized build, and the scripts that passed a release build.
That failure did not repeat at da8844b4. With a release build, they and the three other cases of their file passed. With an unoptimized one, the first passed, and the second once failed before its trigger, when the core reached 92%, and once passed with 380 peers.
Other work on the host changes the normal load of one ring between 31% and 79% of its core, so the likely cause is a core without spare capacity. The tests now take `LUMEN_BINARY`, and are expected to pass.
