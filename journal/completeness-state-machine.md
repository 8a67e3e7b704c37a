# One state machine for completeness

## Problem

Eleven mechanisms guarded the statement "this store has every saved record of this range": chunk states, the cross-check's three ways of giving up,
holder histories, observations, outdated stores, provisional stores, ranges without history, the majority and 24-hour rules, merge progress,
announcements, and the reader's tally. Reads and listings each used a different subset. At f7c349f, on real processes:

- 5 of 48 restarts under a download limit were `complete` without up to 3,777 of 4,000 records. The cross-check counted a holder that it had given up on as done.
- An export omitted records and exited with 0. A listing did not ask for the recent round that a read asked for, and a full store stayed `complete`.
- [Two tests](store-lineage.md) showed a false `not_found` after former holders had recovered by majority.

## Design

docs/completeness.md has the result. The step that made it small was to see catch-up and recovery as one rule. A returning peer has
an *open claim*: a time and the holders of that time. Either a complete holder continues it, or its holders must all come back. A store's own absence, a
new store, a whole-network outage and a fork are then the same case.

### How to tell that one lineage continues another

These were compared on paper only.

| Option | Verdict |
|---|---|
| A random ID for each recovery, in a version vector, as in PostgreSQL's timelines | Needs no clock. But there is no leader: after an outage all 24 holders close it at once, each with its own ID, and differently for each range. The vectors would never shrink. |
| A generation counter, with the last position in each generation | Concurrent recoveries agree. But an image that is restored twice reuses the number, and the second run overtakes the first. |
| A logical clock that jumps at a recovery | Exact within a lineage, but the jump must exceed any fork's progress, which only a wall clock estimates. |
| Periods of network time (gaps), compared with a tolerance | Chosen. Concurrent recoveries give overlapping periods, which intersect to one. Without an outage of over 15 minutes, a claim has one gap of 20 B. |

The price is the tolerance: a fork whose evidence is within 15 minutes of the restored image is not seen. The checker's seed 169 hit that with a founder's first
image, which the deleted provisional stores had covered. Before a founding there is no ancestor whose clock could differ, so that one gap is now compared exactly.

Two first drafts were wrong before they ran:

- A gap ended when the range became `partial`. Former holders that stay `partial` for a week beyond a partition would then vouch for that week, and complete
  a newer store. An open gap has no end.
- Holders that had been met were a flag in the claim, inherited in rounds. It needs a merge rule for equal times, and keeps stale evidence for ever. Now one process must meet them all.

### Majority, timer or all

The model disables "all holders after a long outage" and finds, with 6 peers: 0, 1, 4 and 5 hold the range; 0 goes on with 2 and 3 and saves; 1, 4 and 5 return as a
majority. No rule on the returning side can see that, so only all holders or an operator close a long outage. The 24-hour timer went with it.

Requiring all holders after every outage would make a power cut with one dead machine need an operator. Within 10 minutes, the missing machines are
in the same position as two that an online peer loses, which P3 exempts. So a minority on up to 2 machines is tolerated there. The limit was first 15 minutes. In the checker's seed 400356, peers returned after 10.5 minutes without 45% of their neighbors: too late for membership's comparison with the stored contacts, and early enough for this rule. Both now end together.

The same review rejected the hour after which a suspected partition expired: P3 has no time limit, and seed 185 had a false `not_found` after 13 hours. A loss of half of the
machines now never expires. Smaller losses still do. At 100% churn per hour a 20-peer ring loses a quarter in 0.6% of all 5-minute windows (arithmetic), so without an expiry churn alone would end every `not_found`.

### A record that could not be stored

| Option | Verdict |
|---|---|
| Return the chunk to `syncing` | In a full network every holder would, and then none could confirm a handoff. The deadlock would be permanent. |
| Freeze the claim, as in an outage | New peers could not complete from frozen sources after churn, so adding disks would not rescue a full network. |
| A veto that peers do not advertise | Chosen. Users see `partial`, reads and listings get no confirmation, and handoff goes on. |

## What tests and the model found in the new code

| Found by | Fault | Fix |
|---|---|---|
| An old directed test, with 2.2 s round trips | A restarted replica advertised an empty slice until it knew its neighbors. It was online, but no holder, so the 3 replicas became "2 that can be skipped". The old code passed by timing. | The first record has the previous slice, as `syncing`. |
| The model, at 5 peers after 700,000 states | A peer stayed `partial` behind 3 slow holders. When they and its source had gone, the source's old report completed it. | A report of being complete counts only while its peer is. |
| The checker's campaign, 1 seed in 200 | After a restart of all, a range stayed `partial` for good. Its holder set named peers that had withdrawn just before, and were online outside the view. | A withdrawal leaves the set at once, and awaited holders are looked up. |
| The checker's campaign, 2 seeds in 1,100 | All holders withdrew in a failed `leave` and took the range back. They had every record, but had given up their claim to them. | The claim ends at the first deletion, not at the withdrawal. |
| The checker's seed 501406 | A false `complete`: 3 of 4 holders were full, and the only one with the record was skipped after 0.5 s of packet loss. | A lagging source says so in its claim, and then no holder is skipped. |
| The checker's seed 701725 | A false `not_found`. A complete store that had refused a record met a fork's claim in its checks, inherited its gaps, and then seemed to continue it. | Only an incomplete store inherits. |
| 16 real machines | Two machines were destroyed 59 s before a power loss of all. They were still in the holder sets, with one replaced peer, so no range became complete again. | A departed holder stays for 10 s instead of 2 minutes. Its departure was seen, so it is churn. |
| An independent reading | If the only complete holder failed every transfer, the range stayed `syncing`. Suspected holders also delayed `partial`, and so writes. | Neither delays anything but `complete`. |
| The checker's campaign | Comparing claims took over 55% of a 125-peer run after a mass suspend. | Claims are compared only once the quorum is decided. |

Two further counterexamples were errors of the model's own record of events: it forgot departed holders at once, and ordered simultaneous stores differently.

The model's first version caught 4 of the first 19 disabled rules. Its bounds were too shallow for forks, which need 3 reconfigurations, and its exception
ignored outdated stores. Bounds per kind of fault and a stricter predicate fixed that. `check_rules.sh` prints each counterexample. On the final rules it catches all 36: 21 by the model and 15 by `tests/rules.rs`.

## Cost

`complete` now waits for 3 or more dead holders that are still listed, about 14 s in simulation where it took under 2 s. The records arrive as before. Under 20% churn
per hour, that is about 1 catch-up in 100,000 (arithmetic: 24 holders, listed for 30 s). The old shortcut was the fault: it could not tell dead holders from slow ones.

These tests asserted the old behavior, and were replaced:

| Test | Before | Now |
|---|---|---|
| `misbehaving_peers::catch_up`, 3 and 8 mocks | `complete` in 15 or 30 s | All records and `partial` with `failing_holders` in that time; `complete` once only 2 mocks remain |
| `dead_neighbors_...` | `complete` in 2 s with 5 dead | The records in 2 s; `complete` in 2 s with 2 dead, and in 20 s with 5 |
| `push_in_flight_causes_no_wait_for_dead_holders` | No wait for 3 silent holders | The opposite: 3 slow holders are awaited |
| `late_holders`, 2 tests | Completion beside 3 or more stalling holders; exactly 2 checks of a growing one | They withdraw first; a growing one gets 1 check and causes no delay |
| `partial_time_accumulates_...`, 3 tests of ranges without history | `complete` after 24 hours | `partial` until `lumen recover` or a return |
| `majority_of_current_stores_...` | `not_found` from 3 of 5 after 48 hours | `unavailable`; `not_found` after a short outage or with all holders |
| `rounds_that_a_slow_clock_...` | No completion while other clocks are slow | Completion with every record, since checks ignore the responder's clock |
| `lagging_time_bound_...`, `sole_recorded_holder_...` | A full disk; `partial` | A stalled disk, as a full one now vetoes at once; `syncing` |

## Old and new side by side

The two were not run inside one process: the new machine needs claims from rounds, which the old wire format lacks. They were compared on the same directed tests, where
they differ only as listed above and in the two tests that the old code failed, and on the same campaign seeds under the new checker.

## Larger bounds

These passed with the rules as they were before the last three were added: `5,2,1,2` (1.5 million states), `6,3,0,3` (1.1 million), `7,3,0,2` (3.5 million) and
`7,2,1,1` (12.4 million). `6,3,1,1` was stopped unfinished.

`5,2,2,1` then found two counterexamples with 2 faults. [The next entry](lagging-stores.md) has their fixes.
