# Lagging stores, founder images and mass restarts

Three kinds of test showed that [the state machine](completeness-state-machine.md) was not done: the model with 2 faults, 10,000 seeds, and real machines with full stores.

## A store that refused a record

A full holder refused a record, its replicas left, and it got room. It then checked the holders that remained, found nothing, and confirmed absence. The model found only the case
without any other holder, because its facts let any round clear a lag. The wider case is worse: newcomers complete from full sources and confirm.

| Option | Verdict |
|---|---|
| Remember the refused IDs | Exact, but unbounded, and an ID may belong to a write that was never saved. |
| Freeze the claim's time, as in an outage | A frozen store no longer exposes a fork from that period. |
| A lagging store forgets no holder, and its claim names them | Chosen. It is the rule that already applied under a suspected partition, and the set is persisted anyway. |

The former holders matter only if every source lags, so a single full peer costs nothing. The price: a range that is full everywhere and loses 3 machines needs them back, or `lumen recover`.
That is the truth, since its records had no further copies. A store without a recent round takes the same path once it loses a holder.

The campaign found the first version's fault within 30 minutes (seed 32240050): a peer that `lumen recover` had completed from old checks counted as lagging, the others were blocked
behind it, and nobody asked again. Blocked peers now repeat the check, and a recovery counts as a round.

## The founder's first image

It needs no other holder to be complete, so it is the easiest fork, and all three wrong answers of the previous campaign had one.

| Found by | Fault | Fix |
|---|---|---|
| The model | The only newer store belonged to a neighbor that had withdrawn. | A long outage is closed only after checking all neighbors. |
| Seed 20006653 | A holder grew into the address, so its own claims there were empty. | The founding gap is evidence for the whole ring. |
| The model, after both | The image saw complete holders, failed every round with them, and was complete alone once they had gone. | An incomplete store adds a complete holder that vanishes to its last holders. |
| Regression seed 210264, after that | `lumen recover` without any store also made a "founding" gap, each peer at another microsecond, and the exact comparison kept them apart. | Such a gap starts one microsecond later, and has the usual tolerance. |
| Seed 32230057 | The image restarted with a clock a day slow, so its founding ended before the real one. | It does not resume before its stored time. |

## Holders that had departed before a power loss

In the [sixth check](sixth-check.md), most peers stayed `partial` awaiting machines that had died 59 s before all lost power. The newest claim decides, and the newest time need not be the newest view: one
overloaded peer that detects a death late, or a network time that steps back, is enough. Which of the two it was is not known, so the fix covers both. A claim lists the departures that its peer
saw, and a short outage does not await those if that peer's own claim resembles churn too. Tolerating as many machines as an online peer would (a quarter) was rejected: with 2, no record can be missed.

## Two collapses with full stores

Both are from real processes on one-core machines with 10 peers each, after a restart of all. With a few hundred records per peer, neither is visible.

| Network | Observed | Cause | Fix |
|---|---|---|---|
| 20 machines, 1.45 million records per peer | 0 of 189 peers complete after 390 s | Slices grew at the restart. A check only pulls, but it still enumerates what the other side lacks to leave it out of the digest: 600,000 records, for each of 35 holders. Rounds timed out and began again. | A responder omits the ranges that it has only begun to fetch. New ranges wait for the stored ones, and are then transferred. Slices no longer grow just after a restart. |
| 100 machines, 1 million | 0 of 1,000 complete after 115 s | The new check of all neighbors, above: 65 of them hold nothing of the range, which is the same enumeration. | A responder also omits what is outside its slice and has no replica. |

The second was a fault of the fix for the founder's image. Its cost had been dismissed as "only after a long outage" without a measurement.

A check of a holder that is a week behind still enumerates its week. Large checks therefore run at most 4 at a time.

## The model

It now also judges every completion, not only those that lead to a miss, which makes counterexamples shorter by a save and a wait. It has a restart of all, a split between wire
versions, a partial view at each start, a transfer that omits a recent record, and a network that has just been founded.

The other counterexamples of the new property were errors of the model's facts, which were stricter than the predicate or the guarantee. Each was replayed step by step:

- It ordered the stores of one period by their last tick. The predicate lets any store within 15 minutes be the last, since clocks cannot do better.
- It judged a store by its own last holders after it had inherited another set, and a store that had never been complete as if it had met none.
- It judged a holder by its present disk, although the peer had fetched from it before that disk was replaced, and ignored a source that had since become slow.
- It let a peer with a complete source know the claims of neighbors outside the range, and of up to 2 that had been silent. P3 speaks of reachable holders.
- It counted any 3 copies as the write's replicas, also one that was fetched after its holder had been checked.

A lesson: `check_rules.sh` reported three rules as caught by counterexamples that the correct code had too. It now runs each bound on the correct code first.

## Tightening the model's facts again

An independent reading found two of the loosened facts too lenient. A completing peer could omit any number of silent holders, and now at most 2. An outage that a
store had seen in a round counted only if it was of the store's own period, and now also if it is later. The default bounds, `5,2,1,1`, `5,3,1,1:FounderImage`,
`5,2,1,2:Slowness` and `6,2,1,1:Slowness` pass with both: 4.2 million states. Of the searches with two faults, the one with all kinds of disk fault and departures was repeated, and passes: 4.9 million.

A third point stands: the model does not judge the completion of a peer that was itself one of the three replicas and lost its copy.

Five disabled rules produced no counterexample within their bounds, so `check_rules.sh` uses their directed tests. A sixth had been disabled at the wrong occurrence of its text.

## A new network that stayed partial

One of 8 starts of 24 real peers with clocks up to 200 s off left 5 peers with `possible_loss` for good, without any fault. By reading, a joiner whose network time was
behind the founder's cut the inherited founding gap at its own time. For a range that it added later, it then took every holder with the true gap for a founder's image.
A unit test shows that, and a completion now never ends a gap before its complete source's does. In further starts, 12 of 28 were stuck before the fix, and 0 of 24 after it. A later 8 of each build all succeeded.
