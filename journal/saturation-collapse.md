# Collapse under saturation and partitions

Figures are from real processes on a busy shared machine, one run each, unless they say otherwise. The builds other than e0351611 had no link-time optimization.

## A restart of 400 peers on one core

All peers restart after a day. Each has 2.5 ms of CPU time per second, and an idle one needs about half of that.

| Build | Result |
|---|---|
| e0351611 | 0 of 400 `complete` after 662 s |
| Slow voters do not count as missing, and restarted voters are named anew later | 0 after 210 s, when I took the profile below |
| Also, 4 times the delay of timers counts as a queuing delay | 397 after 369 s; stopped at about 400 s |
| The same with a factor of 12 | All after 308 s |
| A factor of 10, and the changes of the next section | All after 512 s; 391 after 332 s |
| **That delay is at most 4 s** | **All after 260 s** |

My first guess was the quorums: probes that timed out reported a lost quorum, which reset every catch-up. That loop was real, but removing it changed nothing visible.
Counts of the served requests showed the cause. Each peer suspected 7 neighbors in 30 s, and every suspicion and its refutation went to about 100 views. Serving requests and pushing entries took over 40% of the CPU time.

Membership does wait longer under overload, but two thirds of the peers saw none. The queuing delay comes from the fastest third of the responses, and the scheduler favors the processes without a backlog.
A process can see a shortage of CPU time directly: its timers fired 0.1 to 0.8 s late. With that signal, the suspicions vanished from the counts.

Without a bound, one peer estimated 58 s. Pauses are up to 8 times the estimate, which fits the few peers that stayed `partial` for minutes on an idle core.

Not changed: in the first 90 s no ring exists, and each peer asks all its stored contacts, about 400 requests.

## A partition into halves

Among 4,000 peers, it saturated the cores until long after the heal. Four tasks probed each range without a quorum on their own, and each fell back to asking all holders.

| Simulation of 120 to 160 peers, during 60 s | Packets per second and peer |
|---|---|
| Under load, without a partition | 9 |
| e0351611 | 57 |
| The monitor takes a missing quorum from the view; catch-up and the proposer wait for it | 42 with 160 peers, 37 with 120 |

Of those 37, authors that polled for their pending writes sent 5.4, the proposer 3.9 (two thirds of them retransmissions to peers that were not yet suspected), membership 10.4, and the rest were mostly replies and forwarding.
The proposer now skips suspected and silent voters, and saturated peers ping fewer absent contacts. Neither was measured alone.

A ring of 200 peers on 5 cores did not reproduce the collapse: e0351611 was back at its coverage 20 to 30 s after the heal, and the new build 10 to 20 s after it. The emulation takes more of a core in a large network.
[The second run of 4,000 peers](rehearsal-with-voters.md) was normal 70 s after the heal, and still saturated during the partition. The first 30 s remain the peak: suspicions, new introducers, and the replacement of up to 4 of 9 voters in every range.

Some peers that joined under saturation had taken a third of the ring or more. By reading, their first view had a gap. A first slice is now at most 4 times the neighbors' median, and the second run had no such slice.

## The other cases

200 peers on 5 cores, with 15 writes/s in a home network unless stated. The emulation shares the cores.

| Case | Target | Measured |
|---|---|---|
| 240 public peers on 4 cores, in 20 groups for 150 s | 180 s | Whole listing 37 s after the heal; 34 s at e0351611 |
| Halves for 10 minutes; public peers, 5,000 records, no load | Growth under 3% | None, and no record moved. 0.6 kB/s per peer meanwhile, and all `complete` 10 s after the heal. The stores were far from full. |
| 6% of the machines die | Write p99 of 1 s | **0.9, 1.2 and 1.4 s** in the next three periods of 10 s. All were saved. The rate was far below the peak, and no catch-up was timed. |
| 100 times the load for 20 s | Normal within 15 s | All writes saved from 10 s on, but with a **p99 of 3.2 s until 20 s**. 77% of the burst was refused as overloaded. |
| 30% return at once, each lacking up to 10,000 records | p99 of 6 s | **13 to 24 s**, median 18 s, for 57 returns by their logs |

The last run has no verdict of the checker: in its set-up, with saturated cores, one peer with an empty store did not leave within 120 s. Its slice had no quorum, and that build lacked the bound above; the cause was not traced.
I did not profile that run. With 12 returns per core, 0.5 s of CPU time for each already makes 6 s (arithmetic), without their sources and the emulation.

## Rounds without records that cost over 16 kB

Not traced. The simulator excludes peers that differed at the start of a round, and the benchmark cannot, so these may be rounds whose records arrived from elsewhere.
Such a round now logs its first difference and its traffic by phase. The second run of 4,000 peers had none.
