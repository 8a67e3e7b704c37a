# The second run of 40,000 peers

## The questions

[The first run](run-of-40000-peers.md) had a catch-up p99 of 9.9 s and 2,463 violations, on machines that were busy with overhead. One machine can show what a peer costs and whether an overload ends, but not these:

1. Does the catch-up's p99 fall to 2 s once the peers cost less, or does the ring's size add a tail of its own? On one machine every look-up ends in one hop, and most peers already know each other.
2. Does a partition still saturate the processors, and how soon after the heal are requests normal?
3. Do the rules of 0.4.0 hold at that size? Network IDs, quorums for hits and the new recovery have run among at most a few hundred peers.

Only the same 500 machines with 80 peers each, with the same load and faults, give figures that compare with the first run.
A rehearsal with 4,000 peers on 50 machines comes first. Its question is whether the build forms a ring, loads an archive and survives the faults with 80 peers per core in the home network, which one machine [cannot show](run-of-40000-peers.md#the-runs-before-it).

## Three rehearsals

Real processes: 4,000 peers on 50 machines, of which 2 are hubs with 4 cores, with 2.5 million records and 300 writes/s. Two machines die at 90 s, and half are cut off from 180 to 240 s. Each column is one run on other machines; those of the first lacked AVX-512.

| Measure | 46f1603d | 831238a0: age limits, budget, ticks | 9d3ba468: also admission by backlog |
|---|---|---|---|
| Lost or denied records | 0 | 0 | 0 |
| 195 returns: p50, p90, p99 | 1.32, 2.19, 5.4 s | 1.08, 1.75, 7.5 s | 1.15, 1.66, 4.4 s |
| A return's own CPU time, p50 | 381 ms | 296 ms | 291 ms |
| A peer's share of a core: idle; under load | 0.23%; 0.41% | 0.17%; 0.32% | 0.16%; 0.31% |
| Writes saved in time, outside the partition | 96.9% | 96.8% | 96.4% |
| From the heal until the write p99 is under 1.5 s | Over 60 s | Over 60 s | 40 s |
| Refused writes | 4,060 | 3,794 | 7,136 |
| New peers without a slice after 60 s | 0 | 17 | 16 |
| Violations | 71 | 88 | 97 |

I profiled six machines during the second run's returns, and three of its five slowest were on those. Its p99 says little.

They showed three things that no local ring had:

- **A peer's cost fell by a quarter, not by the 40% of a local ring.** The benchmark asks each peer for its status once a second, at 0.26 ms each, and peers here also serve returns, churn and real disks.
- **Joins had regressed,** probably by [referrals that named only departed peers](bugs/referral-names-only-offline-routes.md).
- **The partition cost 25 kB/s per peer in all three.** I took that for the ring's behavior at any size. It was [the small number of machines](bugs/partition-of-few-machines-grows-views.md), so 50 machines do not stand for 500 in a partition.

## A ring that did not form

The first try, at 46167322, took 105 joins per second through the founder's ticket, as the first run had. After about 11,000 peers the founder [stopped for good](bugs/closed-link-scans-all-peers.md), and I ended the run.
The second try has the same build. Its hubs joined first, and the other machines then used 15 tickets of the hubs' peers, at 125 joins per second. So it does not show that one peer's ticket suffices.
