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

## The answers

Real processes, one run each. [Where the time goes](where-the-time-goes.md#among-40000-peers-46167322) has the tables. The machines were other ones, so not all of a difference is the code's.

| Measure | 87693004 | 46167322 | Target |
|---|---|---|---|
| Lost or denied records | 0 | 0 | 0 |
| Returns: p50; p99 | 1.4; 9.9 s | 1.03; 3.8 s | 0.9; 2 s |
| Writes saved in time, outside the partition | 95.3% | 98.4% | 99.9% |
| Write p99; read p99, in the worst 10 s before any failure | 2.4; 1.4 s | 0.77; 0.86 s | 0.6 s |
| Read p50 before any failure | 0.30 s | 0.37 s, with a quorum | |
| From the heal until the p99 is under 1.5 s | 100 s | 50 s | 30 s |
| Writes that were not on 4 machines in time, refused ones included | 17,131 | 14,947 | |
| New peers without a slice after 60 s | 30 | 0 | 0 |
| Violations | 2,463 | 529 | 0 |

1. **The tail is still the shared core's,** and a new one in the checks. Every target of speed is missed.
2. **The partition still nearly saturates the processors, but the overload ends.** Its price is refusals: 24,740 writes, half of them after the heal. The checker counts them once per shard, which gives 512 violations.
   12 writes were pending over 60 s after the heal, and 5 stored ones missed their 4 copies.
3. **The rules of 0.4.0 held.** All 38,000 surviving peers were complete at the end. `lumen recover` inspected the ring in 42 s and found nothing to do, so a recovery has not run at this size.

From 210 to 240 s, some address had no complete holder, as in the rehearsals. That is untraced.

Later commits were not in this run: [the cuts for partitions](cost-of-a-partition.md), [the slow minority](bugs/slow-minority-refuses-writes.md), [the polls after a heal](bugs/pending-writes-wait-a-minute-after-a-heal.md) and the founder's scan.

## What stands in the way

- **The median:** a return computes for 270 ms on a core that is 41% busy, after 500 ms of round trips. Verification is about a third of that CPU time, by a profile of a rehearsal; the rest is flat.
- **The p99:** 80 peers per core leave some machines 80 to 90% busy after a loss. Half of the normal load's busy time remains when the peers are idle, much of it the emulation, the status polls and the machines' own services.
- **Writes saved:** a partition triples a peer's CPU time, from 0.28% to 0.9% of a core. Until that falls, admission must refuse.

## Cost

The rehearsals took 42 core-hours, and the large cluster about 400, of which about 115 were its start and the ring that did not form.
