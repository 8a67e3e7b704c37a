# The steady cost of membership, and look-ups in one request

## Problem

Membership took about 40% of an idle peer's CPU time, and sent 1.3 of its 3.4 packets per second (real processes). Among 40,000 peers, nearly every read and write starts with a look-up, whose model gave 1.77 requests and a p99 of 720 ms.

## Idle work

Caches are cold when many peers share a core, so one pass over a view of 93 takes 20 to 50 µs. The shares are of an idle peer's samples before the change, from one profile of real processes.

| Work | Share | Now |
|---|--:|---|
| Listing the absent contacts, every 2 s | 9.7% | After a change, at most every 6 s, and every 60 s |
| Selecting links and expiring members, every 2 s | 4.9% | After a change, while a link is silent or a member has failed, and every 25 s |
| Sorting all clocks of the view, for each response | 2.5% | Only if the sample differs by 0.5 s |
| The digest, for each heartbeat and response | 1.2% | Cached until the view changes |

Periodic heartbeats leave on the shared tick. Three ticks are 144 ms longer than the former 6 s, so each of a suspicion's two timeouts is 100 ms shorter. Any datagram of a nearest neighbor postpones its heartbeat, for up to 15 s.

Most probes went to peers of the own ring outside the known range, and each reply caused a query. A contact that the own ring has named now counts as confirmed, and its interval is 53 minutes instead of 13. If it is cut off, its own neighbors probe it.
An idle peer among 150 sent 142 probes in 15 minutes, and now sends under 25 (simulated).

With these changes and those to the router and the other loops, an idle peer took 0.57 ms and 1.9 packets per second. Functions of this crate had 3% of its samples, without the generic code that they call (160 real peers, one run, beside builds). The changes were not timed one by one.

Not built: shortcuts' heartbeats every 24 s instead of 16. That saves 0.1 packets per second (arithmetic), and repairs a lost push later.

## Look-ups

A table had 32 cells per doubling of the distance, so among 40,000 peers its farthest cells spanned 300 peers, and any peer within 32 of the target can answer. No cell is now wider than 1/1,024 of the ring.
With one sample per sector, the nearest route is within half a known range of over 95% of the targets (a model over the real table, without churn). **No real ring of that size had run when this was written.**

| Among 40,000 peers (arithmetic) | Before | Now |
|---|--:|--:|
| Routes | 424 | About 1,150, or 0.15 MB more |
| Samples for a whole table | 10 | 22 |
| Packets per second for its renewal | 0.08 | 0.18 |
| Requests per look-up | 1.77 | About 1.2 |
| An offline route delays a look-up by, at a uniform 80 ms | 240 ms | 120 ms |

- Cells are relative to the own position. With absolute sectors, all peers would have sampled the same 16 places.
- After a restart of all peers, the first samples come from empty tables, and the next came one per minute. A peer now fills the nearest sparse sector first, and backs off while that stays sparse. This replaced the rule about epochs and density.
- The hedge follows the mean and the deviation of the look-ups' own response times, and never comes later than before. So it stays late on a slow or uneven link. A route that a hedge overtakes is removed.
- A reply has the records as their peers encoded them. The nearest routes come from a range of the table instead of a copy of it.

Not built: replies with only the holders of the one address. They would take 4 datagrams instead of 6, but about a tenth would exceed what a request of one datagram allows, and take another round trip (arithmetic).

## A test that measured something else

`changed_slice_costs_few_datagrams_in_a_new_ring` subtracted the packets of idle periods from those of periods with a change, and required under 1.6 per view. Each change had restarted the tick, which moved periodic packets into the idle periods.
Counted by kind, the pushes and comparisons were 1.75 to 1.87 before these changes, and 1.62 to 1.70 after them (4 seeds). The test now counts those, with a bound of 1.7.
The first form was tried again later: it passed its own seed, and failed on 8 of 16 others.
