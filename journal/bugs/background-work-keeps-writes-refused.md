# Background work kept a ring just busy enough to refuse writes

**Found by** the overload engineer, a model, in simulation, while tracing the slow recovery of [the second run of 40,000 peers](../second-run-of-40000-peers.md). The simulated recovery is faster now, and **still misses its target**.

**Symptom.** For minutes after a heal or a mass return, about half of all writes were refused, while comparisons of views and checks ran at nearly their full rates.

**Cause.** Writes slow down at a backlog of 65 ms. Membership, polls and catch-up reacted to the queuing delay, which is zero up to a backlog of 200 ms. So they filled whatever capacity the refused writes left.

**Fix.** They react to the recent peak of the backlog. A comparison covers all changes since the last, so fewer of them are less work and not only later work. In a busy ring, a catch-up also omits its speculative dials and requests.

Simulation: 100 peers on one processor that the normal load keeps 30% busy, as in `tests/collapse.rs`, with replication 12. Each figure is one run's refused writes.

| Change | Return of 30% | Partition into halves and heal |
|---|--:|--:|
| None; seeds 1 and 2 | 729, 717 | 327, 334 |
| One membership datagram per 16 backlogs | 461 | 246 |
| That, and polls and catch-up react to the backlog | 396 | |
| That, and no speculative work instead | 374 | |
| All three, which is the fix; seeds 1 and 2 | 341, 394 | 254, 262 |
| Only no speculative dials at all | 712 | |
| Only the backlog as queuing delay from 65 ms on | | 308 |
| Only a target of 125 ms for writes | | 227, and normal 10 s later |

The ring is normal 120 to 130 s after the return instead of over 190 s, and 70 to 80 s after the heal instead of 90 s. At 60% it still recovers from neither in time.

**Not kept.** A lower minimum speed for maintenance gained about a fifth, but would also slow joins and handoffs over slow links. Later advertisements of slices gained 5%. The dials, which had looked like the largest item, matter little.

**Real processes show no gain yet.** With 280 to 300 unoptimized peers on one core, a heal took 60 and 95 s without the change, 120 s with it, and 165 s with a broader form. A return of 30% took 20 s without it and 80 s with it.
Those runs do not compare: other work on the host changed the same ring's normal load between 31% and 79% of its core. All slow runs had the change, so repeat them on an idle host, and undo it if that holds.

**Cost.** At a backlog of 125 ms or more, a burst of membership changes spreads at a sixth of its usual rate. A return to a busy ring takes a round trip or two more.

**Tests.** `backlog_below_an_overload_slows_comparisons_down` and `polls_and_catch_ups_yield_to_a_backlog_that_refuses_writes`. The omitted speculative work has none.

## What stands in the way

A saturated ring removes the other half of a partition from its views only after 70 s, because a suspicion lasts up to 58 s there. Until then every request tries dead peers. A profile of that phase is flat.

**Measured later on idle cores** (real processes, release builds). da8844b4 and a2d7dc1c alternated 3 times, each with 9 simultaneous rings of 320 peers whose cores were 28 to 44% busy. The commits differ by over 30 changes, so this does not isolate the fix.

| Trigger | Normal after, median (range): before; after | Refused writes, median | Writes that missed their copies |
|---|---|---|---|
| Mass return | 25 s (20 to 30); 20 s (10 to 70) | 237; 143 | 0; 0 |
| Partition | 35 s (30 to 45); 45 s (35 to 100) | 523; 655 | 3; 7 |
| Burst | 5 s; 5 s (5 to 10) | 2,333; 2,518 | 0; 0 |

No gain shows, and the partition leans slower. All the worst values are from one run, for an unknown cause. A comparison with the fix's parent, on cores that are 60% busy, would decide whether to undo it.
