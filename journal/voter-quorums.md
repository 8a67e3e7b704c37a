# Voter quorums in place of inferred completeness

This replaces [completeness-state-machine](completeness-state-machine.md), [completeness-and-absence](completeness-and-absence.md), [lagging-stores](lagging-stores.md), [store-lineage](store-lineage.md),
[outdated-stores](outdated-stores.md) and [handoff-announcements](handoff-announcements.md). [voter-changes](voter-changes.md) has the proposer's decisions.

## Problem

Any 3 holders could save a write, and nobody agreed on which 3. So `not_found`, whole listings and `complete` had to infer afterward that no such 3 were out of sight, from views, claim clocks, log extents, announcements and 10 vetoes.
Testers kept finding wrong answers, each fix added a rule, and the promise kept an exception of five cases. At ab73845, a partition of 6 s and 4 clean shutdowns still made saved records `not_found`.

The inference cannot be completed. A group of 4 that is cut off from 44 looks like churn to the 44, and the 4 can save. No rule on the readers' side sees that; in the table below, the 44 denied every record that the 4 had saved.
It was also slow: a miss or a catch-up needed all holders but 2, so one dead holder cost 15 s.

## Options

| Option | Result |
|---|---|
| More rules | The last attempt added about 40,000 lines, and left 17 known wrong answers. |
| Consensus per range | Not built. Records form a grow-only set, so only the voters need an order, and a merge of histories gives that without a leader. |
| Fixed cells of 2^18 addresses | Not built. A ring of 4 peers would run 16,384 instances. One instance per address, with equal neighbors coalesced, runs 1 there. |
| Majority quorums of up to 9 voters, changed by collect and spread | Chosen. |

## What it cost

The main price is that a side without a majority no longer saves. Its writes are on 4 machines, readable and `pending`. These figures compare ab73845 with the first builds that had quorums; later work changed some.

| Measure | Inferred | Quorums | Source |
|---|---|---|---|
| Writes saved on the larger side of a partition of 48 peers; after half of them die | 100%; 100% | 89%; 48% | Real processes, [below](#availability) |
| Datagrams of a single write; its bytes | 28; 21 kB | 33; 29 kB | [Simulation](quorum-writes.md#before-and-after) |
| A dead holder | No agreement to update | A change of voters, with ledger fsyncs at each; [at first these filled the cores](cost-of-voter-changes.md) of 4,000 peers | Simulation and real processes |
| Ranges without a quorum after 5% and 20% of the machines fail | | 0.003% and 2% | Arithmetic |
| Median `overnight` catch-up with a holder killed | 16.4 s | 1.0 to 1.1 s | [Real processes](catch-up-under-quorums.md#results) |
| Export right after a holder is killed | 6 to 11 s | 50 to 72 ms | [Real processes](quorum-reads.md#result) |
| The safety argument | Rules with an exception of five cases | [One page](../docs/quorums.md), and a [model check](quorum-model.md) | |

## Decisions within it

**Work requests carry no history.** In the reference design each request carries H, and the voter merges and fsyncs it first. Nine voters are about 600 B (arithmetic), too much beside a record in one datagram, and the merge would put an fsync into the read path.
The rule needs only that the stamp is right. So a request lists digests, the ballot adds what the requester lacks, and a voter that is behind gets one separate `Merge`. That costs one more round trip for a stale voter, and left one handler that merges instead of four.

**A requester starts from the empty history.** Its cache only says whom to ask first. A cached history of an abandoned lineage would otherwise block it, and any history is a valid start.

**Stamps show only the stored ledger.** The first thought was to await the fsync in each handler. With two copies of the ledger, opening and closing a ballot never wait.

**A peer votes only inside its slice, and the slice follows the history.** Refusing a history that names a peer outside its slice looked simpler. But a peer can withdraw between the probe and the proposal, as all do when a ring grows fast, and a proposal
without a quorum blocks its range for good. So such a peer grows again. A stale history must not cause that, which is why a configuration at or below the vote floor names nobody.

**Floors are not shared outside the slice.** One maximum for all withdrawn ranges would save a few kB. It would also raise the floor above an epoch that a probe has just reserved, with the same blocked proposal.

**A lost record with a known ID suspends the vote only until it is back.** The first version raised the floor at its address. One flipped record at 2 of 4 voters then ended that address's quorum for good, with 3 intact copies online, and the failed probe blocked the proposer's whole range.
Damage to unknown IDs still raises the floor everywhere. If that happens at half of the voters at once, the range needs `lumen recover`. Counting such voters with a discount would help only for an even number of voters, and was not built.

**Lineages are never collapsed.** A join adds one proposal to both, and both then keep equal configurations. Dropping one would need a tombstone or a floor against its stale copies. Dormancy is each holder's own judgment after a probe.
A mergeable counter was considered, and rejected: after a mistaken recovery, the large side would adopt "dormant" before probing, and deny its own records until the next probe.

**A recovery draws a new lineage, and reuses only its own.** Every online holder accepts each recovery, so two concurrent ones are both in every stamp, and are joined. A first version drew one per try; the model checker, a model, estimated about 40 per failing `lumen recover`, against a limit of 128.

## Wrong answers of the new code

The [quorum tester](quorum-fault-test.md), a model, found two within 20 minutes. Neither was in the protocol:

| Find | Cause |
|---|---|
| Wiped voters that were killed during their next start voted with an empty store. | The store created its log before the ledger was replaced. The author had seen that window, and wrongly counted it as one reverted disk: a failing start repeats at every voter. |
| A listing omitted records without naming the range. | The tally joins ranges across address 0, and the listing assumed that none wraps. |

The [test reviewer](test-change-review-7.md), a model, found a third, which [lineage-origins](lineage-origins.md) later narrowed. A founder's image from before its first neighbors can start a second lineage while every later holder is offline. A peer that had left exposed that before, by its claim,
and now has only a floor. It is outside the bound, which is 0 for a sole voter. A check of floors at the founder's first proposal would miss a witness that arrives a second later, so it was not built; the witness would have to keep its lineage.

## Availability

Real processes, one run per case, in a namespace with the default replication. Each side is probed for 60 s with 120 writes and 600 misses. Each cell has ab73845 and then voter quorums.
The first was a release build and the second a development build, at different times on a machine with a load of 35 to 60. No record that was saved before the fault was missed by either.

| Peers | Fault | Side | Writes saved | Misses `unavailable` | The other side's saves `not_found` | Normal after |
|---|---|---|---|---|---|---|
| 8 | kill-25% | 6 | 100%; 100% | 0%; 0% |  | 9 s; 0 s |
| 8 | kill-50% | 4 | 100%; 0% | 100%; 100% |  | `recover`; `recover` |
| 8 | partition-1/3 | 3 | 0%; 0% | 100%; 100% | 0%; 0% | 8 s; 2 s |
| 8 | partition-1/3 | 5 | 100%; 100% | 35.7%; 0% | none saved; none saved | 8 s; 2 s |
| 8 | isolate-4 | 4 | 100%; 0% | 100%; 100% | 0%; none saved | 10 s; 2 s |
| 8 | isolate-4 | 4 | 100%; 0% | 100%; 100% | 0%; none saved | 10 s; 2 s |
| 8 | restart-all-but-1 | 7 | 100%; 100% | 2.8%; 0% |  | 5 s; 4 s |
| 8 | restart-wipe-2 | 8 | 100%; 100% | 5%; 0% |  | 5 s; 4 s |
| 48 | kill-25% | 36 | 100%; 100% | 99.8%; 0% |  | `recover`; 1 s |
| 48 | kill-50% | 24 | 100%; 47.5% | 100%; 50.2% |  | `recover`; `recover` |
| 48 | partition-1/3 | 16 | 100%; 9.2% | 100%; 83.8% | 0%; 0% | 9 s; 1 s |
| 48 | partition-1/3 | 32 | 100%; 89.2% | 100%; 16% | 0%; 0% | 9 s; 1 s |
| 48 | isolate-4 | 4 | 99.2%; 0% | 100%; 100% | 0%; 0% | 11 s; 4 s |
| 48 | isolate-4 | 44 | 100%; 100% | 2.3%; 0% | 100%; none saved | 11 s; 4 s |
| 48 | restart-all-but-1 | 47 | 100%; 100% | 4.2%; 0% |  | 7 s; 7 s |
| 48 | restart-wipe-2 | 48 | 100%; 100% | 3.2%; 0% |  | 6 s; 5 s |

Writes are worse wherever a side lacks half of the voters: those that ab73845 saved are now `pending`. That includes 11% on the larger side of a partition, and half after the loss of half of the machines.
Misses are better or equal in every case, and a loss of a quarter no longer needed `lumen recover` in this run; by arithmetic, about 5% of the ranges do.
