# Review of the changed tests and proofs from c54d1c23 to c92497a5

The reviewer, a model that wrote none of the changes, read the diffs of the checkers, scenarios, tests and emulated network, and of the code named below.
**It built and ran nothing.** That a test passes is its author's statement. New tests that replace none were not judged. No existing seed has changed.

## Weaker than at c54d1c23

| Test | What it no longer catches | Product changed on purpose |
|---|---|---|
| The checker's rules for deletions and withdrawals | A `partial` confirmer, or last holder, that has had the address for 3 minutes on an impaired disk. Impaired also means slow, failing or any quota, and the product's condition of fewer than 4 complete others is not checked. The 4 fsynced copies still are. | No: the promise was reworded. |
| `sources_behind_nat_get_work…` | 8 or 9 sources instead of 10. At least 6 are still behind NAT. | Yes |
| `no_priority_starves`, `work_that_times_out…`, `create_shedding_controller` | Under a delay of 5 s, 100 writes in 10 s instead of at most 5. An author of under 2 records per second does not shed. | Yes |

The test of one dead voter in each 4.5 s is unchanged, but its two seeds miss a regression: [3 of 24 seeds lose a quorum](cost-of-voter-changes.md#one-proposer-for-many-ranges), against 0 of 12 before.

## Restored after the review

| Test | What it had stopped catching |
|---|---|
| `no_record_is_sent_to_a_peer_without_room` | Any number of bytes in a full peer's first restart. They are now bounded by its room, of which a catch-up may use half of the headroom. |
| `periodic_audit_offers_no_save…` | Any traffic in the 7 minutes in which a start's audit is now repeated on purpose. Since 43d3eaa7 it is bounded by 24 B per ID, which admits one offer of all IDs but not two. |
| The set-up of `lumen-bench machine` | A new peer without a slice after 60 s was replaced, and only a log showed it. That is now a violation. The large runs up to 3b4432af did not count it. |
| The checker's deadline for erasure | After a seed had failed, it excused a start within 3 minutes of the retraction. The product was fixed instead. The rule now excuses suspends of up to 21 s, as the promise does, and knows a shorter restart only by its empty slice. |

## As strict

| Subject | Note |
|---|---|
| Retractions in the checker | Seeds below 1,000,000,000 and histories without a retraction are judged as before. With one, a listing may omit the target although the retraction is only pending, as the promise says. A read that returns a withdrawn record is never a violation. |
| The observer | It inspects only a record's first save. |
| Two migration tests | Only their fixtures changed. |
| The model's proposals | They name a lineage by the incarnation, as the product does. |
| Differential tests of the lanes | Scalars at the carry boundary replace `u128::MAX`. |
| Unit tests of links, activity times, the tunnel, queries and one import message | They assert the new behavior as exactly. Two were deleted with the code that they tested. |
| `check_merge`, `check_recovery_from_the_author` | Stricter. |

## Confirmations of full holders

[The proof of durability](confirmations-of-full-holders.md) holds. Its premises are in the code: a job takes the slice's version before it tests the range, a confirmation needs a chunk of the holder, and a deletion excludes growth.
P1's rule for `saved` is unchanged. The promise had dropped the proof's condition that no confirmed copy is lost meanwhile, and the rule that confirmers are normally complete. It has both again.

The deadlock is proven only for contiguous slices of at most 1,024 chunks, and not for every mechanism.

## The emulated network

A packet is at most 2 ms early, because each queue computes from due times. Both queues still apply. A hub carries the remaining delay, and can only add to it.
The source's machine tests the partition when a packet enters the uplink, which moves both ends of a partition by up to 120 ms. Hubs forward for both sides, so a hub that is really cut off or overloaded affects all.

## Read for wrong answers

None was found. The concurrent steps of a listing and the cache of filters were read too.

| Code | Checked |
|---|---|
| Floating-point lanes | By arithmetic, column 1 has 2^47.3 units, and 12 times that is below 2^51. Wrapped limbs, low parts and carries fit 53 bits. The point formulas need 9. Canonical scalars have no last carry. |
| Erasure | A frame is overwritten only after the entry that obsoletes it is durable, and its tombstone cannot reach a later copy. It assumes that a torn overwrite changes no other byte of its sector, now also in old files. |
| `log.end` and fsyncs | Unchanged. |
| Histories that are stored late | Stamps come only from the stored ledger, and a deletion stores it first. A history that names the receiver is stored before the reply. |
| `require_former_origins` | It only adds a lineage without voters, which can end a quorum and cannot make one. |

One narrow loss was possible. An unreadable own record that neither a receipt nor `writes.ids` names can return as a replica. If the own frame then becomes readable, that later replica is erased, and its tombstone covers the own frame in a replay without a snapshot. Such a replica is now left to compaction; that fix has no test.

Three statements of P3 and of retractions lacked limits that the code or the journal has: the 256 retractions per voter, the spread of the news about a founder's image, and old blocks. They now have them.

## Three later changes

A second reviewer, a model that wrote none of them, read these and built and ran nothing.

| Change | Verdict |
|---|---|
| df2fb9a8: `cluster_without_its_last_holders…` also removes `voters.state` | The test was wrong. A founder that stops first hands its vote to the other peer, which then is the quorum, so `Ready` was right. By the author's runs, c54d1c23 answers alike. The assertions are unchanged. The test no longer covers a survivor whose stored history names the deleted voter. |
| 43d3eaa7: `periodic_audit_offers_no_save…` | As strict as at c54d1c23, apart from the intended repeat. The original bound still applies to 12 minutes, and a second offer of all IDs fails in either interval. |
| c6691e3d: missing values count only for the queried author | Right, with a cold and a warm cache. It cannot omit a record: matching and candidates are unchanged, and it only turns cache hits into reads, which advance the scan as on a cold cache. A repeated query by author pays for those reads. |
