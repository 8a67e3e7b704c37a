# Simulating 40,000 whole peers

## Problem

The load simulation ran on one thread. At 10,000 peers it was stopped after 30 CPU-minutes, before the checker ran. It also had no
notion of machine capacity: it converged 23 s after a heal, while 100 real machines stayed saturated for 3 minutes.

All wall times here are from 32 cores that other jobs kept at a load average of 45 to 380, one run each.

## Machine capacity

Real CPU time follows the [datagram count](datagram-budget.md), so a machine is one FIFO queue with a fixed cost per datagram.

The first model charged a packet for every frame, had an unbounded queue, and applied its limit right after a 20 s formation. The
network collapsed before the load began, with queues of 10 minutes. Three changes followed together: frames share a packet that is
still queued, a connection closes once its queues exceed the idle timeout, and the limit starts after the network has settled.

| The peer of commit 3b1b30a | 100 real machines x 40 peers (1df738f) | 100 x 3 simulated, `--capacity 100` | The same, `--capacity 75` |
|---|---|---|---|
| Datagrams/s sent per peer: idle, under load | 8.8, 22 | 6.6, 18.5 | 6.7, 18.5 |
| Write p50, p99 | 0.51 s, 2.2 s | 0.52 s, 1.5 s | 0.70 s, 4.1 s |
| Read p50, p99 | 0.38 s, up to 1.9 s | 0.39 s, 1.8 s | 0.49 s, 4.6 s |
| Minimum coverage after the heal | 0 | 0 | 0 |

75 is the measured capacity per peer. 100 was chosen from 75, 100 and 130 as the best fit at 3 peers per machine, so its latencies are
no independent validation. The runs were cut off within a minute of the heal, still saturated.

## Speed

**The profile is flat.** At 400 peers, signature verification takes 20%, tokio 5%, and no other function over 2.3%. While 20,000 peers
form, verification takes 13% and the holder sets 6.5%. A shared cache of verdicts would therefore gain at most a fifth, and needs an
interface through which verification can be replaced in the product. It was not built: every run signs, verifies and compresses.

**Shards in lock step** (aef9336). Machines are spread over 16 paused runtimes per thread, which advance in windows of the 40 ms
link delay. The scenario runs alone between windows, so its code needed no locks. Both ends of a connection still share their state,
so a thread can see a close up to one window early, and sharded runs cannot be replayed. Separate state per end would have meant a
second transport model. The fault campaign uses the same code on one runtime, and still replays exactly.

| 1,000 peers | One thread | Four threads, a few commits later |
|---|---|---|
| Write p50, p99 | 0.34 s, 0.42 s | 0.34 s, 0.42 s |
| Read p50, p99 | 0.25 s, 0.49 s | 0.25 s, 0.57 s |
| Bytes/s sent per peer under load | 4,757 | 4,639 |

The scenario sees a response up to a window late, so latency is measured on the peer's runtime. At 40,000 peers, 12 threads took
30 minutes for 159 CPU-minutes. The aim was 25 minutes; an idle host was not tried.

**Superlinear work.** The convergence wait scanned all records per peer, and all peers per peer. The observer and the checker scanned
all peers per deletion. Those were found by reading and now start at the address. Inspecting a save recovers its author's whole
store, which is quadratic for a busy author, so large runs inspect a sample. One scan was missed: the checker counted possible copies
over all peers before it tried the cheaper conditions. The first run at 40,000 spent its last 10 minutes there and was stopped without
a verdict. The second needed about 12 minutes after its last simulated second; 62099ed reorders the conditions.

**Join rate.** Exponential growth to 40,000 peers in 400 s would end at 900 joins/s. The rate now rises linearly, to 200.

## What the runs at 40,000 showed

| | 1a9ee65: writes on streams, no capacity limit | 1de6530: writes in datagrams | 657d4fc |
|---|---|---|---|
| Datagrams/s per machine under load: median, maximum (capacity about 3,000) | 1,458; 8,212 | 357; 1,481 | 344; 1,456 |
| Unsaved writes in the load phase | 3 of 148,832 | 933 of 119,079 | 3 of 178,582 |
| Unsaved writes in the partition's first minute | 3,203 | 2,842 | 2,707 |
| Violations | Not checked | 0 | 0 |
| Memory | 49 GB | 32 GB | 34 GB |

The size matters mainly for the busiest author, which takes 196 writes/s, against 25 at 4,000 peers. On streams, the busiest
machine would have been at 2.7 times its capacity. At 1de6530, 2,560 of the run's 3,800 failed writes were at one author. The failures in
the load phase ended with the changes to admission control before 657d4fc. Those in the partition remain, again at one author; they are
probably refusals, and were not traced. An author with the same rate among 6,000 peers (62099ed) had no failed write when its load began.

## The busiest author in a partition

```sh
lumen-sim load --peers 2000 --machines 50 --capacity 75 --unlimited-formation --join-seconds 40 \
    --idle-seconds 40 --load-seconds 25 --returns 0 --busy-author-rate 190
```

This reproduces the failures. They are `overloaded` refusals, from 14 s after the cut, while responses to the author are 2 to 3 s late.
The first guess was that its own hedges and look-ups saturate its machine. A trace refuted that: they raise its traffic only from about 420 to
700 datagrams/s, of about 3,000. The rest is inferred to be the other 39 peers repairing their views.

Before [late coordinators](source-latency.md#late-coordinators) were avoided, 2,233 of its writes were refused in the first 31 s. Afterward, and with
other commits to membership in between, 506 of about 12,000 were in the whole minute. Admitting them would add to a real overload, so that stays. The run at 40,000
peers was not repeated.

The first of those runs hung at 31 s. The simulator truncated due times to microseconds, so a keep-alive ran nanoseconds early and rescheduled
itself for the same instant (3764ac7).
