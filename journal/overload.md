# Overload control

## Problem

A write was refused only if its own author had a long queue. Overload that is spread over all authors builds no such queue. With 80
real peers on one core (3b1b30a), 30 s at 12 times the saturation rate left 6,091 of 9,000 writes pending and refused none.
80 s later the core was still saturated, at a quarter of the saturation rate.

Two facts rule out the usual designs. A peer's share of the capacity is about one write per second, so even one request in progress
per peer saturates the network: a concurrency limit is not enough. And a congested network looks like a partition until responses
arrive, but a partition must not cause refusals.

## Attempts

The simulation test in `overload.rs`: 30 machines with a capacity of about 30 writes/s get 18,000 writes in a minute, and then 3 per
second. One seed, or the range of 8. Each row includes the earlier ones.

| Design | Saved | Pending | Later than 30 s afterward |
|---|---|---|---|
| 1. A token bucket paced by the queuing delay, and 2 concurrent requests. After 3 s without a measured delay, all are admitted (6a78beb) | 79 | 15,502 | Nothing saved in 290 s |
| 2. One concurrent request at first. All are admitted only after a timely response or 12 s without a late one. A retry budget, later hedges and retransmissions (0cebd83) | 1,144 | 0 | Normal |
| 3. An idle author is not paced after a timely response (a021dda) | 448 | 584 | 26 refused, up to 18 s |
| 4. Pushes follow the quorum. Under saturation, hedges stop at the quorum and attempts pause. Rule 3 needs a pause of 1 s (4184972) | 1,235 to 1,357 | 0 | Normal |
| 5. One FIFO queue with a wait of 15 s, or 3 s after a refusal. Rule 3 removed (9101cfe) | 1,239 to 1,524 | 0 | Normal |
| 6. Refusals need sustained demand (583508b) | 1,403 | 0 | Normal |

Rows 2 and 4 each hold several changes that were not measured separately. Row 4 also has round-trip samples from every exchange.

- **1** probably failed because the first round trips of the surge took longer than its 3 s. It admitted nearly everything.
- **3** was a small change, and showed that 2 was close to collapse. In the trace, each peer had at most one request in progress, yet
  the network stayed saturated: a failing attempt pushed to all holders, hedged to all of them and retransmitted to each.
  Admission cannot fix that; a failure must cost fewer datagrams than a success.
- **5 and 6** fix false refusals. Design 1 failed 28 of 3,000 seeds of the fault campaign, at about 1 write/s. Jitter and the
  fallback from a blocked port look like a queuing delay. The wrong guess was that a delay signal alone could justify a refusal.
  Design 5 still refused part of a single burst of concurrent writes. All of those seeds have since passed.

## Result

[all-public-scale.md](all-public-scale.md#overload) has the run on real processes. In `lumen-sim load` with 300 peers on 100
machines of unequal speed, 2,700 offered writes/s saved 237 per second, as many as 360 offered did. Latency was normal in the third
10 s period afterward. The holders needed 191 s after the end of the load to converge, probably because saturated machines drop pushes.

## Separate machines

Design 6 passed every test above and then failed on one-core machines with 40 peers each. They saturate near 30 writes/s and got
200 for 20 s, then 3. The load driver shares the core, keeps at most 512 requests open and combines the records that become due
meanwhile. The tests above had only sent single records. Batch sizes were not recorded; the cause was inferred from the driver's code
and the outcomes. One run each, at an 80 ms round trip:

| Design | Machines | Records refused | Afterward |
|---|---|---|---|
| 6 | 100 | 7% | Saturated for over 160 s |
| 7. Demand counts records, a delay of 0.75 s sheds load, and a shedding author refuses batches (e0e41ce) | 50 | 38% | Saturated for over 90 s |
| 8. A bulk request hides the delay only while saves exceed 16 kB/s, and any congestion refuses a large batch | 50 | 68% | 25 to 35 s later: 99.1% saved, p99 1.3 s. In the next 10 s: 99.8%, 0.42 s |

A simulation test with such a client leaves 1,030 writes pending 30 s after the overload with design 6, and none with 7.
No simulation test distinguishes 8 from 7. Writes admitted during the overload still took 18 to 30 s at p50.

## A single batch

Design 8 refused the first batch of 100 records of an otherwise idle author under 400 ms of jitter, in simulation. A retry could not
succeed while the jitter lasted, because only saves raise the size limit. The size is now ignored for the only request in progress, if
the delay is below the shedding level and no request was refused amid others in the last 30 s. That last condition is for the client of
the previous section, whose backlog can arrive as one request. The simulated overload tests still pass; the separate machines were not rerun.

## A delay that has ended

In seed 2020620, an author resumed from a suspend of 6.5 s. Six membership requests on its open connections then took 1.4 to 2.9 s,
which matches the simulated retransmission backoff. An idle peer takes few samples, so 9 s later the median still gave a delay of 1.39 s,
although the last two responses were timely. The author was therefore shedding, and refused its only request, of 11 records.
A first fix kept the limit of 49 records for the only request in progress if the latest response was timely. In seed 6009231 that
response was stale too. An isolated request now always has at least that limit (4ff2462).
Discarding the samples after a suspend was not tried, because it would miss other stalls, such as a short link outage.
A batch of over 49 records is still refused until the remembered delay falls below 0.75 s. The rule was not run on separate machines.

## Ten times the saturation rate

The target was missed. At cecce89, 95 surviving machines of 100 got 300 writes/s each for 20 s. Of the run's writes, 43% were refused.
The write p99 was still 7.7 s when the writes ended, 80 s later, and the read p99 fell below 1 s after 100 s. Design 8 had refused
65% of its run's writes at 200 per second, and recovered in about 30 s.

This time the requests were reconstructed from consecutive history entries. The mean per machine, during the overload:

| Records per request | Requests | Records refused | Records admitted or without a response |
|---|---|---|---|
| Up to 49 | 63 | 96 | 303 |
| 50 to 399 | 11 | 879 | 718 |
| 400 or more | 4 | 1,869 | 2,147 |

So the driver never reached its 512 open requests, which was a wrong guess. It probably falls behind on the shared core, and then sends
all due records, up to 3,500 in the histories that were listed, to one of its 40 peers. In those histories a busy peer refuses within a few seconds,
but most peers admit their first batch, even 15 s into the overload. An idle peer has too few recent responses to measure a delay.

Three variants of cdbfbc4 then ran side by side, on 30 machines each, at the same load per machine:

| Variant | Overload records refused | Saved before; 30 to 40 s after | Write p99 before; 30 to 40 s after |
|---|---|---|---|
| Without the rule for a single batch (bb60074) | 65% | 79%; 73% | 0.58 s; 9.7 s |
| An idle author pings 3 machines before a batch of over 49 records, and refuses it if the first response is 0.75 s late | 63% | 93%; 82% | 6.0 s; 16 s |
| The same for over 16 records and 0.5 s | 58% | 88%; 77% | 1.0 s; 13 s |

The comparison is inconclusive, because none of the networks had finished forming; see the next section. None recovered in 30 s,
and no variant was kept. Both ping variants passed the simulation tests, but the first still did not refuse a third of the records in
requests of 400 or more. The reason is unknown. Admitting a large batch in parts was not tried.

## Service time as a holder

By arithmetic, the 100 s were the admitted work: 3,168 records per machine, at 30 per second. Four attempts to make that work cheaper
or less harmful failed. Each is one simulated run of `lumen-sim load --peers 600 --machines 15 --capacity 75 --unlimited-formation
--join-seconds 240 --batch-records 600`, with a step of `20x100`. The code is [a patch](overload/dispatch-variants.patch) for fc93c07.

| Variant | Last unsaved write, after the overload |
|---|---|
| Unchanged, two runs | 50 s; 50 s |
| Sparse groups of a batch use datagrams instead of streams | 80 s |
| A batch is sent with slow start, behind single writes | 90 s |
| Both, and bulk saves do not hide the delay | 80 s |
| Gossip cycles stay 25 s apart for a minute after saturation | 80 s |
| Saturated coordinators push to all holders | Still saturated after 100 s |

So peers must admit less. [A median of pings](overload/median-ping.patch) before each large batch then showed why the earlier pings
had probably failed too. On real processes, while writes took 20 s, 95 probes measured a median delay of 87 ms and at most 627 ms. They
changed the refusals from 6% to 7%. The wrong guess was that the delay estimate is stale: round trips hardly see this overload.
The likely reason is that the scheduler favors a thread that only answers a datagram.

The time to verify and store other authors' writes did see it. Its mean passed 100 ms about 1 s into the overload and then stayed
between 120 and 1,755 ms. Every peer has these samples, even one that never writes. They now limit a request to 49 records.

The runs used [160 real peers on 2 cores](all-public-scale.md#batches) of a host with a load average of 50 to 250.
The first three of the new design ran beside the three old ones, with alternating cores.

| Design | Records refused | Write p99, 10 to 20 s after | 30 to 40 s after | 50 to 60 s after |
|---|---|---|---|---|
| Round trips only | 8%; 18%; 7% | 24; 13; 18 s | 5.4; 2.4; 3.8 s | 2.6; 2.6; 3.3 s, still saturated |
| Prototype: a mean above 100 ms | 87% | 0.15 s | 0.08 s | 0.10 s |
| With a baseline, and not while saving in bulk (2dc78c3) | 82%; 80%; 88% | 1.8; 0.29; 1.8 s | 0.24; 0.06; 0.38 s | 0.07; 0.06; 0.64 s |
| With 1 µs allowed per byte (9926180, kept) | 76%; 75%; 78% | 0.13; 0.13; 5.5 s | 0.11; 0.09; 0.16 s | 0.12; 0.12; 0.08 s |

Two further old runs left no summary within their limit of 200 s. Two runs of 2dc78c3 had a later 10 s period with a p99 of 4.2 and 1.8 s.
The baseline keeps a slow disk from refusing imports forever. The allowance keeps another author's import from looking like an overload.

The cost is throughput: the old design saved 40,000 to 45,000 records in a run, and the new one about 11,000, because large batches are
efficient in a ring this small. The simulator has no CPU time to test the rule with.

**The gain did not carry over to 100 separate machines.** One run per commit with the same load, on different virtual machines:

| | cecce89 | 9926180 |
|---|---|---|
| Records refused | 43% | 53% |
| Without a response | 146,012 | 79,848 |
| Writes answered as saved, 30 to 40 s after | 78% | 90% |
| Write p99, 30 to 40 s after | 22 s | 39 s |
| Write p99, 70 to 80 s after | 7.7 s | 2.6 s |
| Read p99 under 1 s again after | 100 s | 90 s |

Single runs cannot establish a difference this small. The likely reason, not traced: with 3,800 authors, most batches have fewer than
50 records, and a holder serves too few requests to have samples early. A limit per machine instead of per peer is untried.
The histories of the second run's 5 failed machines were not collected. Its figures come from a temporary build of `check` that
accepts that. That build also printed 5,298 Durability violations, every one of which names an unknown replica.

## Joins that saturate the ticket contact

In those three networks, 1,200 peers joined through the founder within about 60 s. The founder's machine saturated within 30 s and stayed so.
After 290 s only 795, 1,083 and 968 peers had been complete, and the largest peer used 180 to 196 MiB.

A new peer has no delay samples, so after 3 retransmissions it assumes a blocked port and dials its contact. The handshakes delay the
contact's datagrams further. The failure was reproduced on one host, without a network delay: the founder's 40 peers shared one core with
a busy loop of higher priority, and all others shared 6 cores. Two networks ran at a time, for 130 s each:

| Variant | Peers complete, of 1,200 | Largest peer |
|---|---|---|
| f8203e3 | 927 | 165 MiB |
| cdbfbc4, two runs | 881; 554 | 153; 169 MiB |
| b5cbced without that dial, which peers behind a firewall need | 1,200 | 30 MiB |
| Instead, dials beyond 8 handshakes are ignored, so 8 stalled dialers could block all others | 1,200 | 31 MiB |
| The same, but only while a timer fires 50 ms late | 1,200 | 33 MiB |
| Instead, address validation from 16 handshakes rather than 128 (2e0cd33, kept), two runs | 1,200; 1,200 | 32; 39 MiB |

The second runs of cdbfbc4 and of the kept variant were simultaneous. In the latter, one peer still lacked 2 records at the end, 10 s after the load.
Validation keeps no state, so a dial that its sender has abandoned no longer costs a handshake. It adds a round trip beyond 16
concurrent dials. It was not run on separate machines. The simulation has no QUIC handshakes, so `lumen-net/tests/network/address_validation.rs`
tests the mechanism on real sockets: of 24 abandoned dials, 16 start a handshake. No test reproduces the saturation itself.

A validation token is bound to one source address, and iroh dials all addresses of a peer at once. The guess that a token could thus arrive on
another path and fail the dial was wrong: in a trace with two paths, the dialer used only the one on which the token had come.

The collapse is no regression. On separate machines, two networks of 30 machines ran f8203e3 and two ran 4224c04, with joins over 50 s.
After 100 s, every founder's machine was still saturated, its first peer had 186 to 244 MB resident, and the other machines had 10 to 33
of their 40 peers complete.

## Known costs

- The concurrency limit starts at one request and doubles per round trip, so an author that goes from idle to 196 writes/s queues
  for seconds. In a simulation of 40,000 peers, that probably caused 900 failed writes with design 4. With design 6, 3 of 178,582 failed.
- At an offline peer, a write that arrives while another is pending can wait 12 s, or its timeout, before it is stored.
- In the first run on separate machines, 7 machines outlived all others and still sent 2,000 datagrams/s 100 s later.
  [fault-recovery.md](fault-recovery.md#datagrams-of-a-cut-off-group) has the likely cause.
