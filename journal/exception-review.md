# Review of the exception and of the arguments that no fix is possible

A model that wrote none of the five arguments checked them by reading. An argument holds if the reader and all that it can ask are in the same state in two runs, and a
promise forces the answer in one of them. The arguments in the second table are the reviewer's own, and nobody has checked them.

## The five arguments

| Argument | Verdict |
|---|---|
| [Evidence beyond the view](bugs/evidence-from-other-ranges.md) | Holds. A list of all peers would not help either, because the writers can be cut off from both survivors. |
| [A fast clock under 0.2.0](bugs/claims-ordered-by-wall-clock.md) | Holds only if nothing was saved between the image and the member's stop. It compares only `slice.state`. Otherwise the member has an old record that peer 0 lacks, which run A excludes. That part is a **bug**. |
| [Idle `partial` holders](bugs/idle-partial-holders-veto-absence.md) | Holds. The veto is required, and breaks no bound while 3 machines are missing. An event for writes would not help, so its expected-failure test asks for an unsafe answer. |
| [A catch-up after 2 losses](bugs/catch-up-omits-last-replicas.md) | Holds only if no source has had a round with the stalling holder since the losses. Reads use such rounds, and catch-up does not: a **bug**. The written promises do not conflict, since `complete` assumes 3 online replicas. Waiting is the safer choice, and breaks the bound of 30 s. |
| The same file, an image from the last minutes | Holds for an image from just before the last acknowledgement. An older one could be exposed by a counter that rounds pass on, so most of the 7 minutes is a **bug**. |
| [An author's only copy](bugs/author-only-copy.md) | Does not hold. The author is reachable, and a reader could ask every peer. That is too costly among 40,000 peers, and cheap in a ring that fits one view. A **bug**: `Miss::is_exempt` never allowed it, and it is removed from the exception. |

## The cases of the exception

In run B of each row, peers that the reader cannot reach have saved a record. In run A, they have not.

| Case | Run A | Verdict |
|---|---|---|
| Fewer than 4 machines lost | They fail for good. | Holds: churn does that, and may make only 0.1% of misses `unavailable`. |
| Silent holders on 2 machines | They have just crashed. | Holds, by the same bound |
| At most a quarter lost; under half for an hour | They fail for good. | The runs are equal, but only the manual's own thresholds force an answer. Churn of 20% per hour removes 1.7% in 5 minutes (arithmetic), so a loss of a fifth is evident. A **choice** of availability. |
| Reader and holders joined during the partition | They join a ring whose members saw only churn. | Holds only then. A joiner takes over a suspicion if half of the machines are missing, so the text is narrowed. Not passing on a smaller suspicion is a **bug**. |
| A minority missing after a short outage | They fail in the outage. | The runs are equal, and holders that stayed online take the same risk. No bound forces an answer. A **choice**, which spares a `lumen recover`. |
| All last complete holders return | Nobody ran in the outage. | Holds: `unavailable` must end within 3 minutes. |
| All return from old images | They stopped when the images were taken. | Holds if no reachable store is newer. One that is 7 to 15 minutes newer is evidence, since claims are refreshed every 5: a **bug**. |
| No neighbor outside the range is asked | None | A reachable neighbor can have the claim that exposes the source. A **bug**, kept for its cost. |
| `lumen recover` | The operator is right. | Holds by definition |
| After a heal, copies in slices or pending handoff | The partition lasts. | Holds until the first message from the other side reaches the reader or a holder. The time until then depends on the probe intervals. |

The bugs in this file come from reading. Those of the second table have no test, and `Miss::is_exempt` or its callers still allow them.

## Seed 224

One build failed `--kinds=27 224`. Two peers had started in a partition, had never held the address, and joined the large ring after the heal. The only copies were on
`partial` holders in a third ring, which merged 88 s after the heal. The two reads came 62 and 79 s after it. The manual allows a miss until the sides have found each other, and
the checker allowed the same miss at the other members of that ring. So the checker was wrong: it looked in the other ring only for a saving peer or a complete holder.
It accepts a copy there too, if the reader's ring has none. The recorded history fails the former rule and passes this one (`copy_on_a_partial_holder_is_unreachable_until_its_ring_merges`).
Another model compared the changed rule with the manual, and agrees.

## Allowances of the checker and the model

| Allowance | Outcome |
|---|---|
| A returned `partial` holder is no evidence | Removed: `Miss::has_missing_partial_quorum`, in both. |
| Evidence ends when its witness departs | Removed in both. The model then found [a remaining case](bugs/witness-departs-before-check.md). |
| Two silent copies are unreachable after a loss | Removed from the model. The checker never allowed it. |
| A loss is evident only from half of the machines, and only to a reader that saw it | Kept. The history has neither the reader's view nor which departures were announced. |
| 2 minutes after a heal or a return, also for the reader's neighbors; 3 s for a restarted copy | Kept: no fix has shortened these times. |
| A handed-off copy is no evidence; an old image or `recover` lifts the rule of spread; an outdated store counts as returned | Kept. The last is wider than the exception; the model judges it exactly. |
| The model judges `complete` only with 3 replicas, or 2 and a lost own one | Kept: it covers the promise. Other lost replicas have only directed tests. |

The checker's two new rules need a witness that ran for 2 minutes without a partition, and no later return of a peer that could resolve its evidence. No regression seed was
shown to reach them; hand-made histories test them.

The model detects each of the three fixes when it is disabled, and passes with it, at `6,2,0,1:OngoingOutage`, `5,3,1,1:FounderImage` and `6,2,1,1:Slowness`. Only the first is a default bound.

## Later fixes

| Finding | Outcome |
|---|---|
| `5,2,2,1:Slowness+FounderImage` violated the property of `complete` | [Fixed](bugs/catch-up-trusts-outdated-checks.md) |
| A witness departs before its check; no neighbor outside the range is asked | [Fixed](bugs/witness-departs-before-check.md) |
| An image from the last 7 or 15 minutes | [Fixed](bugs/old-images-end-separation.md) if a round has shown a longer log |
| A catch-up after 2 losses ignores its source's rounds | [Fixed](bugs/catch-up-omits-last-replicas.md) |
