# Why a burst of writes collapsed the network

## The problem

100 times the load for 20 s [saturated 4,000 real peers for over 150 s](rehearsal-with-voters.md#the-answers). They had admitted 27 writes each beyond what they saved, so I blamed the allowance of 50 records.
That is one of two causes, and the one that is not fixed. The other needs no backlog at all.

## Method

The simulator gave NAT and the datagram queue to the same unit, so its public peers were saturated even without load. Now 40 peers with their own NATs share one queue, and one Zipf distribution of authors.
The queues' speeds differ by up to 2x. The figures are simulated, one run of seed 1 each, unless they say otherwise.

```sh
lumen-sim load --peers 160 --machines 160 --group-size 40 --capacity 75 --unlimited-formation --join-seconds 20 --idle-seconds 60 \
    --load-seconds 20 --steps 20x100,30x1 --partition-seconds 0 --returns 0 --packet-kinds
```

The network can save about 110 writes/s, and is offered 1,200. With 320 peers it saved 7 per second in the burst and was slow for 80 s after it, with a backlog of only 4 writes per peer.

## Causes

| Cause | Evidence |
|---|---|
| Every author hedges at once. After 0.6 s it asks all voters itself, and retransmits to each. | With at most one write per author, the network still collapsed. It did not once the hedge waited 2 s more. |
| The signal is the lower tercile of the round trips, and the slowest machine saturates first. A quorum does not wait for it, so nothing slows its requests. | The median queue was under 0.5 s and the longest at its limit of 2 s. |
| Concurrency doubles per round trip, so the queues are full before the first late response. | 3 to 4 writes per peer were pending after 5 s. |
| From a queue of 1.5 s on, peers replace their introducers, and suspect their neighbors. | Registrations, their answers and pings were half of all packets. |

The last is a consequence. A timeout of 12 s for introducers changed nothing by itself, so it stayed at 1.5 s.

## Attempts

The columns are the saves in the middle 10 s of the burst, and the write p99 from 15 to 25 s after it.

| Design | Saved | p99 |
|---|--:|--:|
| Only the new test of demand, below | 134 | 28 s |
| The margin, and a pause of a shedding author after each slow write | 616 | 24 s |
| The margin, the upper tercile, and no request without a token while shedding | 491 | 0.3 s |
| The same, with a growth of 1.3 per round trip | 504 | 0.8 s |
| The same, with 0.3 instead of 1 token per second | 941 | 0.3 s |
| That without the margin for retransmissions and look-ups | 512 | 1.3 s |
| That without any margin | 215 | 0.8 s |
| **Kept:** 0.3 tokens per second only at a high demand, so that a stalled write does not delay an ordinary author's next | 513, and 920 in the next 10 s | 0.4 s |

- **The margin.** While own writes wait for tokens, hedges and retransmissions wait 3 times as long as that queue has existed, and at most 3 s. It needs no response, so it acts before any delay is measured.
- **The upper tercile** counts only for an author with a high demand whose requests wait. It shows a third of the peers being slow, which is no reason to slow anyone else.
- **Demand** is high from 1.25 records/s instead of 2, and shedding ends with it. A request counts for at most 3 records, and simultaneous ones for one. Seeds 1000721824 and 1000721863 had refused a dozen records under jitter,
  because they and three single writes had looked like 4 records/s.
- **The coordinator with the fewest running requests** is preferred. A slower start had made a test fail in which 6 of 500 writes went to a dead coordinator before the first was late. In 14 seeds that count had been 0 to 6.

**Better pacing first made it worse.** It kept the delay under the threshold for shedding, so requests whose wait had expired were admitted: up to 5,000 were pending instead of 500. Authors of 2 to 4 records/s were the leak, because the estimate of their rate reached 2 too late.
Prolonging the shedding after each refusal changed nothing, and was dropped. A pause after every slow write gave the best figures of the first trials, and was rejected because one dead holder would stall a busy author for 3 s.

## Not fixed: batches

With 5 records per request, the simulated network takes about 25 s to recover. Starting a batch's records one at a time, with the slower growth, brought that to 15 s. It was not kept, because it would double the latency of every small batch (arithmetic).

On real processes, `lumen-bench machine` itself makes large batches: it gets a 41st of its saturated core, and combines the records that are due. A log of admissions showed 400 peers on 10 cores taking requests of 300 to 600 records, at authors without a backlog.
Their round trips were only 0.15 to 0.5 s late, because the scheduler favors a process that has slept, and a request's size counts from 0.75 s. Their timers were 15 to 60 ms late instead of 1 ms, so the shortage is visible.
Refusing on that signal would refuse every import on a busy laptop, whose first batch looks the same. A request is admitted whole, so the remedy is to refuse single records of a batch, which changes the HTTP API.

## Real processes

Ten instances of `lumen-bench machine` with 40 peers each, on one busy host, with `--replication 8`, 30 writes/s, and 3,000 for 20 s. Each figure is from one run.

| Peers per core | Requests | Build | Pending or unanswered | Saved of the normal load, 30 s after the burst |
|---|---|---|--:|---|
| 80 | Batches | 47e6cf01 | 12,493 | None, until the end |
| 80 | Batches | 2860cd4d | 11,607 | None, until the end |
| 40 | Batches | 2860cd4d | 23,418 | 70%, at a p99 of 15 s |
| 40 | On schedule | 2860cd4d | 1 | All, at a p99 of 0.27 s |

In the last run, the load generator had a higher priority than the peers, so that it could keep its schedule. It saved 66% in the first 10 s after the burst, 98% at a p99 of 1.7 s in the next, and then all.
**That run has no control at 47e6cf01**, so only the simulation shows that the changes caused the recovery. They have not run among 4,000 peers.

In the first two runs, the emulated links had no priority over the peers. Six instances with `--replication 5` on 6 cores, at 47e6cf01's admission, saved 125 writes/s per core and recovered within 20 s: a small ring with few voters does not show the collapse.
