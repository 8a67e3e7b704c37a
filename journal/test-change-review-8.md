# Review of the changed tests from 69fb351c to 6ecc7e53

The reviewer, a model that wrote none of the changes, read the diffs of the checkers, the scenarios and the tests, and compared the old and new import tests case by case.
**It built and ran nothing.** That a test passes is its author's statement. New tests that replace none were not judged.

## Still weaker than at ab73845

| Test | What is weaker | Strict form |
|---|---|---|
| `members_save_writes_after_one_author…` | Seed 0 passes again. Seed 1 is an expected failure. | Both seeds. The cause is in the README. |
| `gossip_leaves_a_slow_uplink…` | The load starts 5 s later, after the change of voters. | No sleep. The cause is in the README. |
| `merge_completes_every_chunk…` | 16 rounds per peer instead of 8; it was 20. | None: a quorum of 5 and the gossip exceed 8. |
| `recent_images_hide_no_record…` | Two images among 8 peers now occur only where nothing is saved. With a save they denied the record, which ab73845 did not. | None within the fault model, where 8 voters tolerate one image. A new case with 7 peers needs that discount. |
| `small_writes_of_idle_and_busy…` | All holders have a record after 20 s instead of 2 s. At 2 s, 5 or 6 must have it. Its limits on datagrams are stricter. | None: pushes are batched by design. |
| `first_scrub_pass_ends_within_nine_minutes…` | Deleted. Silent damage in old records takes 3 hours per million records to find, instead of 9 minutes. | None: it is intended, and now an assumption of P2. |
| `test_holders_with_a_backlog…` | It is back, and must pass. It no longer requires all 2,000 saves, and runs only with `LUMEN_SLOW_TESTS`, which CI does not set. | Its assertion is unchanged. |
| `restore_old_disks` | At most 2 disks are reverted at once, or 1 with a replication under 9. There was no bound. | None within the fault model. |
| `upgrade_reports_any_damage…`, and 3 tests of lost writes | They accept `has_uncounted_loss` in place of a count of 1. A client that reads only the count misses such a loss. | None: the changelog has the upgrade step. |
| `segments_of_both_directions…` | A TCP link fits an MTU of 576 B only after a first one has failed. | A test of such a path; its author ran one by hand. |
| Two import tests | The questions for a ZIP with photos, and for `"big"` between tabs, are still not asserted. | Assert them. |

The changes that [review 7](test-change-review-7.md#accepted) accepted remain, and so does its limit of 8 s instead of 6 s beside slow downlinks.

## Restored

| Subject | Note |
|---|---|
| `withdrawn_witness_exposes_a_founder_image…`, `growth_is_abandoned…` | They must pass again. |
| `suspended_holder_is_skipped…` | It must pass for 60 seeds instead of 6. In between, it was an expected failure over 60 seeds, which would have accepted a regression in the first 6. |
| `stalling_holder_whose_slice_keeps_growing…` | It had gained a wait for the voters. The old schedule is a passing test again, because the founder hands over sooner. A holder that stalls before that still blocks it; the README says so. |
| `stalled_or_dead_minority…`, `leave`, damage to `log.end` | The disk latency is back, the wait of 60 s is gone, and the count must be 0. |
| Checker | It judges 2 reverts among 9 holders, 99% of the saves beside one failed holder, and an author's only copy. Damage permits no recovery, and a full `partial` holder confirms no deletion. |
| Heals in the middle of a run | They have the deadline of 60 s in schedules with unchanged links, but not in seeded runs. |
| Network time in a partition; saves beyond one | The first has tests with whole peers. The tests of images and of a brief return have a majority of writers. |

One gap is hidden by the tests' schedules: full peers that stay blocked for 3 minutes after a restart confirm handoffs without a catch-up. The checker would report that against P1. The README lists it, and their own status shows `partial`.

## As strict or stricter

- **The import's tables.** They lost one check, the name `"CDT"` in an error, which is back. The dataset test now imports its other datasets from the same path, and `more.zip` holds no archive.
- **The model.** The exemption for dormant lineages is gone, and the old schedule of two recoveries is among the three new ones. The check of progress now exchanges histories between all pairs, which helps it.
- **Tests of deleted mechanisms:** delegated pushes, omitted IDs inside a round, and the forged receipt. Each has a successor.
- **Regression seeds.** None was dropped. Seed 232350 has its own test, and seed 9101459 must now pass.

## Lines removed from the README's known issues since e0351611

| Line | Verdict |
|---|---|
| A future pending write; a false count after damage to `log.end`; 10 minutes after an upgrade; retained growth; a slow write beside a silent voter; TCP segments | Fixed, with tests. |
| Six lines on import | Fixed, with tests. |
| Summary rows; rows that an earlier import withheld | Fixed in part. The rest was moved to the limits, and the reasons hold. |
| A founder's old image | Fixed where a former peer returns, after up to 3 minutes, and by a tester's run only in the ranges that this peer has held. **Otherwise only moved.** |
| Concurrent recoveries | Fixed where they reach each other's peers. The rest is an assumption. |
| An author's only copy | Fixed for an author that the recovery reaches. For another, the 6 minutes remain, as an assumption. They had been dropped from the guarantees too. |
| Damage at half of the voters | Fixed for single flipped bytes. **Otherwise only moved**, and at first missing from the README. |
| A voter dies every 6 s | Fixed down to 4.5 s. The limit is in the guarantees. |
| A majority of wrong clocks | **Only moved.** The reason holds, given the choice of a holdover. |
| A future record at half of the voters | **Only moved**, to the guarantees. The reason holds except for exactly half of an even number, where a fix was [not built](lineage-origins.md). |
| Restarts and partitions with dozens of peers per core; full peers that stay `syncing` | Replaced by narrower lines. The first rests on one run each, which ranged from 260 to 512 s over the last builds. |

## The protocol changes

The reviewer read the overlapped check, the fan-out, the author's own vote, the overlapped read of a listing, and the rules of origins and recoveries. It found no schedule within the fault model that gives a false `complete`, `saved` or `not_found`.

- A wrong tag or a wrongly omitted ID can only fail the salted digest, which leads to a full round.
- `complete` now covers the records saved before the transfer, and no longer those before its end. P3 promises no more.
- The author's own vote raises the timestamp bound before its ballot closes. A concurrent second vote does not wait for that fsync, and relies on the discount after a crash.
- A recovery that replaces no lineage, or several, has origin 0, which any origin may supersede. So its peers do not expose a founder's old image, unless they remember the first origin.

A tester, a model, showed two wrong answers on real processes that this reading had not found: a recovery skipped an author whose disk took no writes, and a rejoined peer exposed a founder's image only after minutes. The first is fixed.

## Second review: 6ecc7e53 to e3666fdb

A second reviewer, a model that wrote none of the changes, read the diff of `crates`. **It built and ran nothing**, and the trace below is the author's statement.

**The change to `all_holders_of_an_address_leave_at_once_and_their_successors_become_complete` is accepted.**

- The old assertion was stronger than the guarantees. The last joiner was complete at 6.665 s, the save began at about 6.69 s, and that peer lacked 6 records of the same slice at 12.56 s.
  `complete` covers only records that were saved before the range joined the slice. These fall under P2, which allows 10 minutes.
- The new assertion is as strict for everything promised. It exempts only that peer, and only in the slice that it had before the others left. Ranges that it inherits, and all other peers, are still checked at once.
  The exempt records must arrive within 45 s. The seed and the workload are unchanged.

| Product change | Verdict |
|---|---|
| The author's own vote | No false `saved`. The trial ballot goes into a clone of the tally and only selects records. The counted vote still verifies the copies. The selection is repeated at each hedge delay and at the end. |
| New ranges of a voter | Equivalent to the subtraction, because the overlaps are clipped and disjoint. The bound on requests is unchanged. |
| Retries of a recovery step | Bounded. After 3 minutes a step starts at most one further try, and settling adds up to 60 s. Success still needs a decided probe. |

One risk remains, which was not reproduced. A repeated restart repeats neither the check for a partition nor the redelivery, and can now begin 3 minutes after the first try instead of 60 s.
If every holder's copy of a record is lost in between, that record could be `not_found` although its author is online. P3's assumptions do not exempt that case.
