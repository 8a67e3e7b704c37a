# A recovery names what it replaces

The quorum rule held in every real run of 0.3.0, but about ten schedules around `lumen recover` denied saved records. They had one cause: a probe's timeout decided which lineage an operation could omit.
The invariant is now that an operation omits a known lineage only if a stored recovery names it. [Voter quorums](../docs/quorums.md#across-lineages) has the argument.

## Why the model had passed

It judged a read by the history that the read had chosen, so a reader that dropped a lineage also dropped the duty to find its records. It never reverted a sole voter.
It now tracks, beside each ledger, the lineages that it has ever had, and beside each recovery, what its probe found. Neither uses the rules under test. Each rule of 0.3.0 is a mutation that it must detect.

The first version passed 10,000 seeds, but missed the mutation that makes a reader ignore its ledger: every probe reached the abandoned voters, so they rarely became dormant.
Half of the mistaken recoveries now leave a partition behind. That mutation then failed at seed 58, and symmetric replacement at seed 204. Two directed schedules had also passed for a wrong reason, which their mutations showed.

## Which lineage may be omitted

| Option | Result |
|---|---|
| The newest recovery wins | Rejected. One mistaken recovery would take over the ring, and deny the majority's records. |
| Never dormant | Rejected. It is safe, but every returning voter would block its range. |
| Only a recovery supersedes | Rejected. Two recoveries are symmetric again. |
| A successor stays while it has voters enough to save | Rejected. That judges a stale copy: a recovery with 1 voter has grown since. |
| The recovery stores the lineages without a quorum, and their own sets | Chosen. |

A recovery that finds no history can name nothing, and then one returning holder would block its range. Three options:

| Option | Result |
|---|---|
| Draw an origin | Rejected. It would become a rival of the founder's at the first return, which ends the quorum of the whole ring. |
| Ask other parts of the ring for the founder's lineage | Not built. It misses upgrades, which have a lineage per range. |
| Name every lineage that names none | Chosen. Those are sinks, and all other names point to older lineages, so there is no cycle. |

That is the operator's declaration that all unreachable voters are lost. An established peer obeys it like any recovery, so a peer that remembers no voter needs `--force`.
It does not cover an earlier recovery: a voter of one that returns makes the range wait for another `lumen recover`.

## An unfinished recovery

The first design dropped it once its voters answered without an install. That is unsafe twice: a write counts the stamps that only propose the configuration, and the runner can install after the probe.
An abort would need a promise of the voters, and vote floors are per address, not per lineage. So it is never dropped. Beside a lineage with a quorum, it is an ordinary proposal, which needs its quorum and which any proposer finishes.
That removed the last timer from these rules.

## After a withdrawal

Requiring every former recovery was rejected: after a later recovery without a history, any former holder would block the range, although all those voters are dead.
The name is required only where a stamp shows a lineage that it has replaced. A peer that has withdrawn thus does not detect a sibling recovery of the same origin.

## Who spreads

Spreading wherever a dormant lineage exists would add a round to every later catch-up, and would keep every holder `partial` beside full voters. The mark is set only by a recovery that the store has not accepted, and is cleared by a quorum.

## The migration

A recovery of version 1 names its origin's first lineage, which follows from its own name, so all peers agree. It also names the dormant lineages of the ledger; the first request merges the differences.
Two ledgers can contradict each other, and then neither lineage replaces the other. An installed recovery that is dormant under a founder's lineage or an upgrade becomes active.
An unfinished one stays dormant until its voters answer: it usually comes from a failed try whose voters are long gone, and would end a working quorum. That is the one exception to the invariant.

## What cannot be fixed

Each case has two executions that the reader cannot tell apart. In one, `not_found` is right and promised.

| Case | The other execution | What was shortened |
|---|---|---|
| The founder's image from before its third peer, with only new peers | A first start. Refusing would make every founder's reboot need `lumen recover`. | A reader counts its own lineage at once, and the image's lineage can no longer make a recovery dormant. If the sender of the news dies, the next exchange still takes up to 3 minutes. More senders cost the square of the ring's size. |
| More reverted disks than m | Those disks crashed at the time of their images, and the other voters have died. The tolerated failures and the tolerated images share one budget: a quorum needs N/2 voters beside the m discounted ones. | A sole voter and two voters now tolerate one image. With m = 2, 8 voters would need 6 after a restart, and 4 would need all. |
| A reverted running process | A pause. It has the same memory, incarnation and disk. | Nothing |
| `lumen recover` on one side of a partition | The other side is gone, as the operator has declared. The other side has received no message. | A peer of the recovered side never denies its own side's records. When the sides meet, holders spread in a catch-up. |
| A record whose only copies were offline during a recovery | They never return. | It ends when a holder is `complete`, or with the author's audit. That starts with a start, the end of an isolation or the return of a quorum, and otherwise every 4 minutes. |

Witnesses of each neighbor's log length, as 0.2.0 had, detect some of the second case, but only while a witness with a later length is reachable. In the execution above none is, so the promise could not change. They were not rebuilt.

## Two costs that the tester of this change met

Both are on real processes, and 0.3.0 had neither. Each is the price of one of its wrong answers.

**One holder of a mistaken recovery ends the majority's quorum**, if the recovery's other voters are off at the heal. It lasts until they return, or until another `lumen recover`.
The migration revives such a recovery if 0.3.0 had made it dormant, with the same effect.
The majority cannot tell that from a correct recovery whose voters have grown, saved records and gone offline. With 2 voters, one intact voter does have every record, but its restart may be an image, and two halves could each join another lineage.
The test is `known_issue_offline_voter_of_a_mistaken_recovery_ends_the_quorum_of_the_majority`.

**The upgrade ends the quorum of a sole voter that is not the founder**, which 0.3.0 made of any 2 machines. Sparing the first start after the migration would spare every restored backup of 0.3.0 too, since each is migrated.
The second machine is no witness: it has never voted, so it may have been offline while the voters grew.
