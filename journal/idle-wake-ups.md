# Shared ticks, and loops that wait for what concerns them

## The problem

An idle peer used 1.16 ms of CPU time per second, 24 times the floor for its 2.9 packets, and that was 58% of its time at the design's load.
The limits tester, a model, counted 23 context switches and 15 `epoll_wait` calls per second. With 80 to 250 peers on a core, every wake-up starts with cold caches, and costs about 70 µs (arithmetic, from the first row below).

`strace` and a search for timers showed three causes:

1. About 20 loops slept for 1 to 20 s, each in its own phase.
2. Tokio's timer wheel wakes the thread at the start of each slot that contains a deadline, with slots of 4,096 ms, 64 ms and 1 ms. So one `sleep` of seconds is up to three wake-ups, of which two do nothing.
3. Placement, the proposer, the quorum monitor and the pings each woke for every change of any neighbor, after a delay of their own. The store's maintenance went to a disk thread every 2 s to find nothing to do.

## The design

| Part | Rule |
|---|---|
| Ticks (`lumen_net::sleep_until_tick`) | They are 1,024 ms apart, counted from the creation of the runtime, so each is the start of a slot. A period is a whole number of ticks, and loops with 2, 4, 8 or 16 s all wake on even ones. Each simulated process has its own phase. |
| `VoterWatcher` | The monitor waits for a change of the ledger or of a voter. So does the proposer while all of its ranges are settled. Two views are compared by pointers, so only the changed records are read. |
| Planning | A range whose voters are all ready needs no change whoever else is online, so the first proposers skip it too. It is planned only beside a range that needs a change. |
| Placement | A slice that covers its required length ignores the peers outside it until its next pass, 16 s later at most, unless they are full. It reacts at once and then keeps a minimum interval, which needs no timer for a single change. |
| Polls of histories | The loop runs only while the peer has a surplus or no slice. |
| Store maintenance | `try_skip_maintenance` decides without I/O. A disk thread runs once per 64 s in an idle store, which also bounds the delay if that check overlooks something. |
| Status | Machines are counted only up to 4, and no message is built for a problem that does not exist. |

No failure detector got a longer interval. Store damage and a failed disk now reach the slice within 2 s, instead of at the next use of it.

## Results

Real processes: 100 peers on one core of a machine that was building at the same time, one run each. "Churn" kills or restarts one peer every 15 s. Each row ran beside its own baseline, 46f1603d, and the second and third under `perf record`.

| Build | Idle, ms/s | Ratio | Churn, ms/s | Ratio |
|---|--:|--:|--:|--:|
| Only ticks, the watcher, planning and maintenance in `lumen-peer` | 1.19 against 1.44; switches 9.9 against 13.6 | 0.83 | | |
| The same, again | 1.21 against 1.42 | 0.85 | 1.73 against 1.92 | 0.90 |
| With the changes of the transport, the router and membership, which use the ticks too (831238a0) | 0.58 against 1.46 | **0.40** | 1.15 against 2.02 | 0.57 |
| With the last timers aligned (9ecd7e39) | 0.57 against 1.44 | **0.40** | 1.15 against 2.18 | 0.53 |

The aim was a ratio of 0.2, and **it is missed**. In the simulator, the instants at which a peer runs, less the packets that it receives, fell from 3.4 per second after the first row's changes to 0.97.
Disk jobs are 0.05 per second; the maintenance alone had 0.5.

At 0.58 ms/s, about 60% of the samples handle the 1.8 packets per second, 19% are the runtime and `epoll_wait`, and 6% are the loops above. So only fewer heartbeats and registrations can give much more.

## What failed, or was left out

- **Wrong guess: that the loops of `lumen-peer` were most of the cost.** Removing their work gained a sixth. A call graph then showed membership's pass over the view at 17%, and the packets at 40%.
- **The first watcher itself cost 1.8%** under churn, because it collected the voters and read all 93 records for each change.
- **A timer for "now" is a context switch**, because it ends at the next millisecond. The router set one after each answer of an introducer. The driver now runs a due timeout at once. The gain is under the noise.
- **A probe of gossip still goes to a compute thread**, which is 2% of an idle peer. It is cheap when the sets agree, but a remote time bound in the past makes it hash the whole slice, which must not block the tasks.
- **The exchange of histories every 2 minutes** is 3 to 4%. Its interval is how soon lineages meet after a heal, so it stays.
- **An executor that carries the tick** would have needed a handle in the router and in every loop. The origin is a property of the runtime, so it is thread-local, like the runtime.
