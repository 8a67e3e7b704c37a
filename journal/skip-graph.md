# Links as a skip graph

## Problem

[A join](join-cost.md) cost 2.2 times the datagrams of the all-public control, and membership saturated mass restarts and heals. Each new entry
arrived 5 times, and links to the 1st, 3rd and 9th peer changed in 16 pairs per join (arithmetic). Each new link costs hole punching, a heartbeat, a comparison
and an ended subscription. Also, after half of the public peers died, new introducers were not known everywhere within 10 s in 10 of 42 seeds.

All figures are simulated, one run each, with temporary counters. The runs are the small and the large one of [join-cost.md](join-cost.md), counted until 10 s
after the last peer is complete. Other crates changed during the work, so only the rows of one table compare.

## Fewer copies

| Small run, per join | Datagrams | Of membership | Redundant pushed entries | Comparisons |
|---|---|---|---|---|
| Ranks; forward on every link | 1,468 | 614 | 1,092 | 27 |
| Ranks; forward onward, on links no longer than that of arrival | 1,413 | 570 | 889 | 27 |
| Skip graph; forward on every link | 1,250 | 452 | 721 | 15 |
| Skip graph; forward onward | 1,195 | 396 | 487 | 15 |
| The same, at most one comparison in 2 s | 1,168 | 372 | 446 | 4 |
| The same, with 2.5 times slower pacing | 1,174 | 355 | 550 | 5 |

The wrong guess was that the forwarding rule alone would do. In a burst, most copies went to links that were new or no longer selected.

A tree has holes where a peer's known range is longer than its neighbor's, because the neighbor is not sent what it does not need.

| Rule for the end of a range | Result |
|---|---|
| None | A restart took up to 11 s to reach every view, instead of 1.6 s. |
| Forward on all links in the last quarter of a link's range | Several tests of 2 s failed. |
| The same beyond 2R machines, which every peer must know | Right, but 722 redundant entries again |
| Each heartbeat tells what the sender's nearest links know (chosen) | Right, with 431 |

| Large run, seeds 1 and 2 | Datagrams per join | Formation, s |
|---|---|---|
| Before | 2,704; 2,332 | 57; 45 |
| Skip graph, entries of comparisons still forwarded on every link (an earlier build, seed 1) | 2,634 | 67 |
| Those forwarded like pushes | 1,951; 1,423 | 50; 38 |
| A longer timeout before a link counts as failing | 1,910; 1,417 | 50; 38 |
| The same, at most one comparison in 2 s | 1,742; 1,254 | 48; 33 |
| The same, and pushes wait for the queuing delay | 1,775; 1,261 | 68; 34 |
| Final, with the load controller and 2 dials for an empty store | 1,219; 1,019 | 47; 34 |

Dropping comparisons delayed the end of a heal from 7 to 36 s. So they are only deferred, and only while pushes arrive. The small run ends at 910 datagrams,
332 of them membership's, against 1,480 and 618; the control of f7c349f had 704.

## Introducers

The lost seeds had three causes: both introducers were renewed at the same instant, so their failure took up to 6.9 s to notice; pushes through a dead
introducer vanish; and the end of a range often depended on one dead link. Alternating keep-alives and heartbeats after a lost introducer are in all rows.

| Skip graph, 20 seeds | Seeds of 10 s or more | Maximum, s |
|---|---|---|
| One link covers each side | 16 | Over 15 |
| One link that answers | 1 | Over 15 |
| Two links | 3 | 11 |
| Two links that answer (chosen) | 0 | 7 |

The first version of that rule also added links during a 6 s outage of the own connection, and then suspected them. A link now counts as failing only if
another has been heard since.

**Twenty seeds were too few: the final code still misses 10 s in 9 of 100.** In the 4 of those that were traced, every view was repaired within 7 s, except that one peer lacked
the record of one neighbor 21 to 31 positions away, at or near the end of its range. Heartbeats to all links after a burst of new addresses
were added for this, and made no measurable difference: 3 of 42 seeds failed before, and 8 of 100 after.

## False suspicions under load

When half of 160 peers restarted, each late write made its author probe the holder, and one of about 100 probes failed and flooded a suspicion (simulated).
Without any such probes the restart took 30 s instead of 75 s. Probing only links delayed a catch-up with dead holders beyond its test's 20 s. So failed rounds
still probe, and reads and writes, which caused 85% of the reports, do not. That final rule was not measured on the restart.

## A restart of all 140 peers

Each peer asked 131 seeds for their nearest peers, then 44 of them for a referral, and dialed the nearest, although none had a ring. The first
response is now the referral, and only seeds with a ring are dialed. Membership's datagrams per peer fell from 1,560 to 894 with these changes and the skip graph.
Later, with fewer slice announcements from repair, the same comparison gave 1,024 and 717. About 550 more are reachability, mostly the first contact with each seed.

By reading, overload could form a second ring: a seed's small response showed a ring, its view was lost, and only the peers without a ring counted.
A directed test confirmed it. Every response's known range now counts.

Asking fewer seeds at first was not built. The nearest 26 start the hole punching for a catch-up's sources.

## A partition of 10 minutes

`lumen-sim scale membership --peers 200 --join-seconds 20 --idle-minutes 3`, without stores. **The target of 100 kB per peer is missed by membership alone.**

| kB sent per peer beyond the idle traffic | First 2 minutes | Next 8 | 2 minutes from the heal | Sum | Heal to exact views |
|---|---|---|---|---|---|
| Before | 287 | 56 | 294 | 637 | 19 s |
| After | 235 | 12 | 114 | 361 | 7 s |

A view has 90 entries of 270 B. Each peer must learn 45 suspicions, 45 replacements and then 45 returns, which is 36 kB at one copy each and without
forwarding (arithmetic). Suspicions and new introducers still go to every link, because links fail with them. Suspicions of 8 bytes instead of a whole entry would save about
50 kB (arithmetic) and were not built. The middle column fell because contacts behind NAT are probed less often.
