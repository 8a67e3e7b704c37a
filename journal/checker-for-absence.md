# A checker that can find false `complete`, `not_found`, exports and `leave`

All figures are from simulation.

## Problem

At `f7c349f`, 10,000 seeds passed, while real processes showed a false `complete`, an export that omitted records, and a `leave` with the
last copy. The checker saw no listing and no `leave`, accepted every `unavailable` before convergence, and knew only the 4 copies that a
save names. No run had more than 300 records, a slow link, a full network, or an image older than 90 s.

## What is promised, and what now judges it

| Promise | Source | Predicate |
|---|---|---|
| A listing or export is whole or names the range; it includes a record saved a moment earlier | P3; `docs/import-export.md` | `listings.rs` |
| `not_found` is wrong only if no copy is reachable and nothing distinguishes that from churn | P3 | `absence.rs`, `lineage.rs`, `Miss::is_exempt` |
| `unavailable` is at most 0.1% of misses under churn, and ends within 3 minutes | P3 | `unavailability.rs` |
| `complete` has every earlier record, on any link | The main job | `catch_up.rs` |
| `leave` succeeds once 4 other machines have every record | `docs/cli.md` | `leave.rs` |

## Does it find the known faults?

The peer code of `f7c349f` ran under the checker and scenarios of `abbbee1`, on the old simulator's
network without NAT. Each row is `run 0..100 --fault KIND --alone`.

| Fault of the old code | Kind | Failing seeds | First |
|---|---|---|---|
| False `complete` behind a limit | `slow-link` | 21 | 1, 5, 6, 9 |
| An export omits records in a full network | `full-quotas` | 21 | 8, 10, 16, 18 |
| `leave` with too few copies | `departure` | 19 | 2, 3, 5, 6 |
| Former holders recover by majority | `staggered-outage` | 47, and 1 with Availability | 0, 2, 3, 8 |
| The same with old images, and a newer store that catches up from the founder's image | `outage-with-old-images` | 53 | 1, 2, 3, 4 |

The default draw failed 15 of seeds 0..340. `long-outage` found nothing in 100 seeds.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are the copies? | Only the 4 of the save; an inspection of all disks at each suspicious answer; a diff of each index every second | The diff. Only it tells whether a copy existed before a catch-up began. |
| Days of outage | Run them; advance true time without the monotonic clock | `skip_time`, which costs nothing and is also what a suspend does |
| One machine's monotonic clock | A runtime per process; a clock trait in the peer; suspend all machines together | The last. The first needs a nested `block_on` and a second clock in the network model, and the second changes the product. A single sleeping laptop among running peers is therefore still modelled only as SIGSTOP. |
| Evidence of an outage | Ask the peers; replay an ideal lineage from the history | The replay, so that the checker trusts no claim |
| 0.1% in a run with 20 misses | Ignore it; judge each run; judge the sum | A run may have 3. The sum of a campaign must meet the bound. |
| Regression seeds | Accept that 7 more kinds change every scenario; keep the old list of kinds | `--kinds=27` |

## Wrong guesses

- The first `slow-link` failed 1 of 100 seeds on the old code. With push, any one source has every record. Without push, and with a
  return within 2 s instead of 10, it fails 21.
- The first `full-quotas` found nothing in 12 seeds: it stopped the holders of pending records, which have none.
- The lineage first let two returning stores vouch for each other, and took a restored founder for its later self. Both hid the fault
  that the scenario was written for. Only reading a history showed that.
- A write whose client was canceled was missing from the history, so a listing seemed to invent it.
- Large batches were recorded as late when admission refused them, which the API documents. They now retry, as `lumen import` does.

## Where the checker became more lenient than at `f7c349f`

| Change | Reason |
|---|---|
| A miss can be exempt without an injected partition | P3 counts a machine that is off as unreachable. |
| A group that returns into a partition need not wait 2 minutes | That rule mirrored a timer, after which nothing more was known. The group now needs its last holders, at any time. |
| A replica that has handed a record off no longer counts as a copy, also for survival; every later copy does | It has none. |
| A late write is exempt if its author has addresses of fewer than 4 machines | Behind NAT, that follows when every public peer moves. |
| Machines that stopped just before a partition and have returned count as remaining | They are the reader's neighbors. |
| An old image at a holder, or `lumen recover`, lifts the rule that the record had spread before a partition | The store cannot know. |
| Writes and catch-ups are not judged without a public peer, nor are copies that had no route by then | Peers behind NAT cannot find each other. |
| After a new ticket for a lost group, only neighbors count as sources for 2 minutes | It is a second ring (regression seed 2547). |
| A round is not judged if a peer with an impaired disk lacks a record of the other | The peers do not agree. |

The rule on public peers probably also exempts each run's first 100 writes, which come within 15 s of the founding. 36% of the saved writes are
now judged for their latency, against 69% before.

A store that returns outdated counts as returned, and a loss is evident only from half of all machines on. Both are wider than the predicate.

## What it found in the new code

| Fault | First seed |
|---|---|
| The suspicion after a loss of half expired, and `lumen recover` did not end it | 185, 248 |
| Holders that had withdrawn were awaited after a restart, so ranges stayed `partial` for good (1 seed in 200) | 100067 |
| The same after all holders had begun to `leave` in a new partition | 300575 |
| A write with the true time was refused after two suspends | 200120 |
| A false `complete` from sources that had failed to store the record | 501406 |
| A peer without UDP could not use the ticket of a peer that had just started | 401074 |
| A ticket of a peer that had not joined lost its only public contact | 500699 |
| Agreeing rounds of 16.0 to 16.8 kB behind NAT | 501425 |

The final campaign, at `2330413`, failed 13 of 10,000 seeds; `docs/simulation.md` lists them. These earlier failures were never explained:
701725 and 702031 at `13e18ca`, and 800155 at `e1a6350`, all a `not_found` after old images. In 500974 and 800733, the only reachable copy was at its
author, whose audit had not delivered it yet. That is documented, but wider than P3, so the checker still fails it. In 400791, two rings did
not merge within 90 s after an outage.

Seeds replay only on the commit that found them.

## CPU time

| Code; scenarios | Seconds per seed, 8 threads on 8 virtual cores |
|---|---|
| `f7c349f`; its own (thin LTO, 270 seeds) | 3.6 |
| `f7c349f`; the new ones (no LTO, 340 seeds, two runs on shared hosts) | 4.1 and 5.6 |
| The new code; the first version of the new ones (no LTO, without and with NAT) | 8.8 and 10 |
| The same after one suspend per run instead of a loop, shorter outage stages, and polling one address instead of waiting 3 minutes | 8.1 |

The final campaign took 9.4 s. The target of 3.5 s is missed. The profile is flat, with no symbol above 5%. Networks of over 50 peers are only 21% of the time, so
smaller networks would gain little, and would change the regression seeds' scenarios.

## Safety rules that the campaign does not reach

With 46 to 48 seeds of the most likely kind, it missed a confirmation by the own machine, one by a partial holder, a deletion after growth and
a withdrawal before the upload. `check_planted_bugs.sh` uses directed tests for those, and for the rules of recheck and audit, which were not tried in a campaign.
