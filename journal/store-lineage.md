# Store lineage: a false `not_found`

This is the analysis at f7c349f. [The completeness state machine](completeness-state-machine.md) has since fixed the fault.

## Problem

Outdated stores can become `complete` while no peer with newer evidence is reachable. A peer with a newer store then catches up
from them and confirms the absence of a record whose 4 copies are offline. [The fifth check](fifth-check.md) found that by reading.
**It is reproduced and not fixed.**

```sh
cargo test --workspace --test simulation outdated_stores -- --include-ignored
```

In the first three cases, peers 0-4 hold the ring and 0-2 stop. Peers 5-7 join. Peer 4 stops 80 minutes after 0-2, and a record is
saved on 3, 5, 6 and 7, which then stop too. Each case is a directed simulation with one seed.

| Case | Result at the returning peer | Test |
|---|---|---|
| Fork: a week later, 0-2 recover as 3 of 5. Peer 4 starts 70 minutes after them. | `complete` within 3 s; **false `not_found`** after 1 minute and after 70 | Ignored; fails |
| The same, but 4 starts with 0-2. | `unavailable` | Passes |
| Churn: as the fork, but 0-2 first catch up from the 4 holders, which leave one by one. | `complete` within 3 s; finds the record, and confirms a real absence | Passes |
| A founder returns from an image taken before its first neighbor, and 2 new peers join before a newer store returns. | **False `not_found`** after 1 minute | Ignored; fails |

A variant of the fork started the 4 holders after the false answer. The record was found 10 minutes later, so nothing is lost.

## What the returning peer can observe

Temporary traces in `record_catch_up` and `record_holder_set` gave these values. Times are relative to peer 4's own holder set.

| | Fork | Churn |
|---|---|---|
| Own holder set | 3-7, all others offline | The same |
| Neighbors; merges; partition suspected | 3; 0; no | The same |
| Sources' chunks; ranges without history | `complete`; none | The same |
| Sources' holder set | 0-2, at most 5 minutes old | The same |
| Sources' latest observation | -80 minutes | +86 minutes |

A catch-up therefore gets the same evidence in both cases. The deciding fact is that the sources' stores were not complete at time 0
and have not since reconciled with one that was. A recovery erases it when it records a new holder set.

The last row is available through `History`, but is no sound test. It survived only because a peer with under 3 neighbor machines does
not update its observations. By reading, a fourth machine overwrites it within 5 minutes, and a healthy network that has shrunk to
3 machines has stale observations too. The sources in the founder's case had none.

The sources' own answers before peer 4 returns cannot be told from churn. Its later answers could be, with state that no peer keeps
today. That part of the exception of P3 is a limit of this implementation.

## Options

None was built.

| Option | Verdict |
|---|---|
| Require a source from the own holder set | Blocks the churn case, which is the main job. |
| Compare the times of the holder sets | The sources' set is newer in both cases. |
| Distrust a source that was seen to depart | Peers 0-2 departed in both cases. |
| Only the returning peer withholds its confirmation | The 3 sources still prove the absence to any reader. |
| Confirm no absence after a recovery by majority | One lost disk in an outage would stop all exports. It misses the founder, and a return of all former holders. |
| Count recoveries in a generation number | The sources recover once after the week in both cases. A count does not say which stores a recovery started from. |
| Keep the gaps of each lineage | Separates the cases, but changes recovery, rounds and reads together. |

## Design

1. **Record.** A recovery stores a gap for its range: from the time of its newest intact store to the present. A provisional founder does
   the same. The gap goes to a new state file, which is fsynced before the chunk becomes `complete`.
2. **Inherit.** Rounds carry the gaps. A store's own absence is a gap too, and a new store's gap is all of the past. After a full round
   with a complete holder, a peer keeps the intersection of both lists. Gaps thus outlive churn, and shrink when the missing holders return.
3. **Detect.** A returning peer compares its holder set and observations with each source's gaps before it overwrites them. A time
   inside a gap, by more than the clock margin, proves holders that the source does not descend from. In the churn case, time 0 is in no gap.
4. **Veto.** The peer persists that holder set and sends it to every holder of the range. They keep serving reads, writes and catch-up,
   but confirm no absence and leave listings uncovered. Peers that catch up from them inherit the veto.
5. **Clear.** The veto ends under the recovery rules, applied to the persisted set. The present range without history cannot
   represent it: that state is not entered with an intact own store, and ends after one round with any holder that claims the history.

| Cost | Estimate, not measured |
|---|---|
| Catch-up | No further round trip |
| Wire | About 28 bytes for each gap and range, and one new message. A bound of 32 entries is about 900 of P5's 16,000 bytes. |
| Disk | One new state file, and one more fsynced write in each recovery and in a catch-up that changes the gaps |
| Availability | A false veto, as from a wrong clock, blocks `not_found` and exports in its range for up to 24 hours. Any member could send one. |
| Code | Several hundred lines, and a scenario with old images and long outages. The present seeds use images of at most 90 s. |

The design still misses a fork shorter than the 15-minute margin, a gap dropped at the bound, and a recovery that predates the state file.
It also misses evidence dated after the gap, from holders that kept running beyond a partition. That case needs an ID for each
recovery and a record of its ancestors, instead of times.
