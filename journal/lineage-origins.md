# The last wrong answers of the voter quorums

[voter-quorums](voter-quorums.md) and [quorum-model](quorum-model.md) left four wrong answers. None was in the quorum rule: three lay between lineages, and one was a record that a vote left out.
Figures are from the simulator or the model, unless marked.

## A founder's old image

A founder that is restored from before its third peer starts a second lineage. A peer that had withdrawn kept only a vote floor, so it could be online and not expose that.

| Option | Result |
|---|---|
| Fix the lineage when the network is founded | Rejected. The image would continue the same lineage, and its epochs could replace the real voters. Two lineages at least never overwrite each other. |
| A restarted sole founder has no vote | Rejected. Starting a peer, rebooting and inviting others would need `lumen recover`. |
| Keep the last history of each withdrawn range | Not built. It grows with every range that a peer has ever held, and a stale copy blocks a recovered range until it is probed. |
| Show the lineage in the stamps of a withdrawn peer | Not built. A reader that asks former voters would merge a dormant lineage into H, and never get equal stamps. |
| Keep only the lineage's name, and send it only to holders of another origin | Chosen. Names coalesce, usually into one entry. |

The name travels as a lineage without configurations. That is the least element of the merge, so no rule of the tally changed.

Writing the test showed a second case: a peer that knows only a *recovery* of the first lineage. The founder's second lineage made that dormant, as a mistaken recovery. So a recovery inherits the origin of what it replaces, and dormancy needs a common one.

An image from a release without voters was a third case: its automatic recovery had no origin, and so made the real lineage dormant. An upgrade now draws an origin, as a founder does.
On real processes, with one earlier member back, 3 new peers confirmed absence for all of 40 s before that, and for none afterward (one run each).

The first version remembered every lineage. At seed 30,107 of the long run, a founder crashed before it had stored its first proposal, and a peer that had seen it withdrew: a plain restart then needed `lumen recover`. A lineage now counts as an origin from its first install.

What remains cannot be decided. To the founder and its new peers, a restored image that reaches no earlier peer is the same execution as a first start, in which `not_found` is right and required.

### The whole ring, at once

That left two gaps: a peer told only the ranges that it had held, and only at its next exchange, 60 to 180 s after a start. In the simulator, with a replication of 5, 27 to 40 of 40 saved records were still denied 5 s after a former holder had joined (3 cases, one seed). Now none is.

| Option | Result |
|---|---|
| An exchange at every start | Not built. Every catch-up would pay for it, and it covers only the own slice. |
| Send an origin to every range | Rejected. Upgrades draw an origin per range, so one local conflict would cost the whole ring its quorum. |
| Pass it from neighbor to neighbor | Not built. It advances one slice per step: about 1,700 steps for 40,000 peers (arithmetic). |
| Every peer that learns of it tells the ring | Rejected. The cost is the square of the ring's size. |
| Two origins that have met at one address are rivals, and each goes wherever the other is | Chosen. The ledger shows that without a message, so a normal run sends nothing more. |

On real processes (one run each; 5 peers with a holder that had left, and 14 with a replication of 5), reads were denied only in the first sample after the holder's start, and in none from the next one on, about 5 s later.
In that first sample, the holder that had left denied 16 of 16 records itself. A read now requires the origins under which its peer has held the address, which ends that; two simulated cases failed without it.
Elsewhere a denial lasts until the news arrives. The other peers have no trace before that, and the returned one cannot know that its origin covered a range that it never held, because an upgrade draws one per range.

Only a peer that finds a rival by itself, or has been told for a part of its slice, tells the ring. If it dies meanwhile, the periodic exchange of a holder at the edge starts over, within 3 minutes.
The founder had drawn a lineage per attempt, so one network could have several origins, and a foreign one would never have found its voters. It now uses its process's incarnation, which an image cannot repeat.

A founder that is still the sole voter has no origin to be a rival. It stores each lineage before the first install, so an installed one that it lacks proves the image, and it applies that origin to its whole ring.
The same inference at other holders would be wrong: their founding history may just be outdated.

A recovery that found no history has no origin. A peer that knows only that lineage cannot tell the image's from the voters that the operator has given up by mistake.

## Concurrent recoveries

The earlier entry took reuse of the lineage for the only remedy. Mutual exclusion needs no further message:

1. A runner installs only if it has reserved no greater epoch.
2. A probe's reply shows the ledger after that reservation is stored, so it includes an earlier install.
3. A recovery stops where a lineage has a quorum. The code had tested for a quorum of *all* lineages, which an installed recovery lacks until the old one is dormant. That made the window seconds long.

Of two recoveries that share a holder, take the one with the greater epoch. If its probe reaches that holder first, the other is refused. Otherwise it finds the other's proposal, and probes its voters, which include the runner. By 1 and 2, that runner never installs, or the probe sees the install, and 3 applies.
If the runner is unreachable, or no holder is shared, the operator has declared reachable machines lost. No protocol can help there: that side must answer `not_found` exactly as it would if the others were gone, and the other side cannot know of it.

The model's checker had exempted dormant lineages. That exemption is gone. The rules of dormancy and of the exchange of histories are now in `lumen-quorum`, and the model and the peer call the same code.
50,000 seeds each of founders, concurrent recoveries and mistaken recoveries then passed, on builds from before the upgrade drew an origin. The generator has changed, so seed 39,560 is no longer the schedule that had stalled.

## An author's only copy

A faster audit would only shorten the wrong answer. Runners that collect from every peer would cost the square of the ring's size. So the operator's peer has each online peer deliver its records once, before any install.
Where no holder is left, the runner first proposes, which makes it a holder and keeps the range without a quorum. The cost is a request per peer, plus an offer of about 20 B per record to 3 holders (arithmetic). It was run with up to 80 peers.
A peer that stays online and cannot deliver fails the recovery, which names its machine. A departure's test no longer needs its wait of 60 s before the recovery; why was not traced.

A runner used to repeat a restart by itself, so a record that its holders lost after the delivery was omitted. It now gives up whenever it would need new proposals, and the operator's peer repeats all steps for that range.
A holder that loses a record refuses proposals that it had accepted, so proposing before the delivery detects every such loss. That is done only below 3 holders: under churn, a delivery in a large ring outlasts
many sets of holders, and 3 verified copies already have the tolerance of a saved write. The cost is usually a second delivery where a runner's slice has grown into the next range.
Two earlier tests had stopped their reads, and begun their listing, as soon as the records were delivered; they passed only because the restart won that race.

The collect also ignored any failure of a holder that was leaving. With 15 s of read errors at such a holder, a listing after the recovery had 64 of its 300 records and named no gap. Now its round must succeed too.
That gave 181, because a round in which every read fails has no vote, like one of a failed disk; only an empty ballot is excused now. A single address without a vote had also been excused at once, as a record from the future,
although a transient read error looks the same. The runner now retries for 45 s, by which time the holder has read the record or has taken it for damaged.

A test of retries found another fault. Voters that found damage during a recovery raised their floors to its epoch, and each retry repeated the same proposal. They now refuse it.

## An empty peer that could not leave

A lost quorum made an empty store `partial`, which counted as a possible loss of records, so it waited for complete holders that could not exist. Damage resets a range to `syncing`, and a lost quorum does not, so only a reset counts now.
A voter still waits: its vote can be the one that restores the quorum. Which of the two the one observed departure on real processes had met is unknown.

## A pending write that is dated in the future

| Option | Result |
|---|---|
| Never leave it out | Not built. One write under a wrong clock would keep a founder's new peers `partial` until its date. |
| Count the author as a restarted voter | Not built. It spends the tolerance for reverted disks, and a sole voter has none. |
| Store the greatest timestamp limit under which the store has voted | Written and dropped. A side whose clocks are all ahead raises it, and its 4 copies among 8 voters then end each address's quorum. |
| Raise that bound only for votes that count: in another peer's write, in a spread, and when a replica becomes an own write | Chosen. An author never counts its own vote. |

A spread and a resubmission store the bound in the background or just afterward. A crash in those milliseconds makes the peer a reverted voter, which the discount covers.

An address at which half of the voters have a future record still has no quorum. With an odd number of voters that is forced: the record may be saved, and P4 forbids fetching it. With exactly half of an even number, it cannot be saved
unless one voter is a clone. Counting on that would break the proof's first step, and was not built.

## One flipped byte at half of the voters

Replay knew no ID for a damaged frame, so the voter lost its whole slice's votes. Trusting the frame's ID field is unsound if that field is what changed. CRC-32 locates a single changed byte, and the record's hash confirms the correction, so replay now reports the ID.
It could also restore the record. It does not, so that replay, reads and the scrub treat damage alike. Wider damage after the snapshot, at half of the voters at once, still needs `lumen recover`: they may all have lost the same record.

## The design at 47e6cf01

### Recovery

`lumen recover` first has every online peer deliver its records in the ranges without a quorum to their holders; where there are fewer than 3, the nearest peer first proposes, which makes it one. That peer then restarts the range:

1. It probes every online holder, and stops where a lineage has a quorum and may make the others dormant.
2. It proposes itself and other holders as the voters of a new lineage. Every holder must accept, which it does unless it has seen a greater epoch, has lost its vote in this one, or has 100 lineages.
3. It collects from every holder and spreads.
4. It installs, unless it has reserved a greater epoch. So the probe of a concurrent recovery either ends this one or finds it installed.

If the holders change or lose a record after the proposal, or the new quorum is lost at once, the range starts over with the deliveries, up to 8 times.

### Lineages

A **lineage** is a random name of one line of configurations. A recovery draws one, and the founder's process has one for all ranges to which it first adds voters. That, or an upgrade, also starts an **origin**, which the recoveries that replace it inherit.
Configurations of two lineages never replace each other, so neither a mistaken
recovery nor returning voters overwrite anything. An operation needs a quorum in each lineage of H. A holder that has several probes them all:

| It finds | Then |
|---|---|
| Both have a quorum | The next proposal is added to both, and collects from both. They then have the same voters. |
| One has a quorum. The other is an unfinished recovery, or either began with a recovery and their origins are not known to differ. | The other is **dormant**: it is left out of stamps, and is probed again when its voters are online. |
| Anything else | The range has no quorum. |

A founder that is still the sole voter saves nothing, and yields to any other lineage. Its vote counts only once every online holder has shown no other.
A peer never forgets the origins of a range, even when it withdraws or leaves. If it meets holders of another origin, which only a founder's old disk image can start, it sends them its own as a lineage without voters. Whoever first sees two origins at one address
sends each of them to every holder of the ring that has the other. A founder that is still the sole voter applies a foreign origin to its whole ring. A range then has no quorum until the earlier voters return, or until `lumen recover`.

### Upgrade

A data directory of a release without voters has the last holders of each range. The range gets its first voters by an automatic recovery, once every member of the newest such set is online and at most 2 of them have lost theirs.
That does not start while a peer of another wire version is heard. A range whose last holders do not all return needs `lumen recover`.
