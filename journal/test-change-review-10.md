# Review of the changed tests and promises from 47e6cf01 to 1b3dda14

The reviewer, a model that wrote none of the changes, read the diffs of the checker, scenarios, tests and benchmarks, with type renames filtered out. It also compared the old and the new manual.
**It ran only the 3 tests that it restored.** That another test passes, or fails without its fix, is its author's statement. New tests that replace none were not judged. No existing seed has changed.

## Weaker than at 47e6cf01

| Test | What it no longer catches | Reason |
|---|---|---|
| The checker's rule for a miss | `not_found` for a target that was never saved, although its author's retraction was saved in the unmatched form. A saved target must still not be `not_found`. | It holds. Nothing then proves the author, and naming any key was a wrong answer. |
| The simulated operator | A write that is dated over 60 s after the faults, and pending for another cause, has 60 s more. It used to cause a recovery, which is a violation without a double loss. The exemption also applies in runs without slow clocks. | It holds, but was made after seed 1000720532 had failed. P4 made the voters refuse those writes. A missing quorum still causes a recovery, and the checker is unchanged. |
| `create_shedding_controller` | An author that does not shed after one batch of 10 records | It holds. That shedding was a bug, and a new test asserts the opposite. |
| `RECOVERY_TIMEOUT` of `lumen-bench machine` | A recovery of 120 to 180 s, in a ring of any size | No promise has that time. It was raised before the run of 40,000 peers, whose recovery missed it too. |
| `MAX_REPLACEMENT_TIME` of the same | Failures of the set-up at twice the rate of joins, if `--join-seconds` is 240 or more | It holds. [That run](run-of-40000-peers.md) had twice the peers per core. |
| `lumen-bench pair` and `codec`, and the routing model | They are deleted, and had no tests. | Their decisions are settled. |

| Promise | Change |
|---|---|
| Retractions | A network that is restored from a backup answers `not_found` for records withdrawn before it, and lists no such withdrawal. That is the price of [ignoring other keys](matched-retractions.md). |
| The loss that needs `lumen recover` | It is also 3 of 9 voters once 2 others have restarted. The quorum rule is unchanged; the old sentence promised too much. |
| Pending writes are saved within 60 s of a heal | The reviewer added "once P4 lets the voters accept the write". The checker already had that condition. |

## Restored

| Test or promise | What had been lost |
|---|---|
| `coverage_stays_within_its_bounds_for_three_days` | It was deleted with the slice model, although it ran the real sizing rules. It is now in `placement/tests.rs`, with the same workload, seed and bounds. |
| `stored_contacts_outlast_a_year…`, and the test of its churn model | The same for the real routing table and contacts. They are now in `tests/rejoining.rs` of `lumen-membership`, with the same bounds and seed. The rejected designs no longer draw random numbers, so 3 of the 4 networks differ. |
| `recovery_ends_and_names_a_holder_whose_disk_has_stalled` | 8547410c replaced it by tests of a recovery that skips such a disk. A tester showed that this denies saved records, and 7478bcd3 restored the test, with a second case. |
| P1 and `leave` | No deletion by a voter, and the confirmation of own records |
| `complete` | Links of any speed, and the two conditions of `partial` |
| P3 | The two sides deny each other's records after a recovery in a partition. |
| P4 and the threat model | Every ingest path, the acceptance of +4:59, and a minority of clocks that is wrong by any amount |

## As strict

| Subject | Note |
|---|---|
| The checker's deadline for erasure | Stricter: it no longer excuses a publisher outside its slice. Its directed test allows 10 minutes instead of a day. |
| Retractions by other keys | Stricter: none may be in a read, or on a disk in the matched form. In a listing, only directed tests would catch one. |
| `periodic_audit_offers_no_save…` | Stricter: the original bound now covers all 19 minutes. |
| The orders of arrival, fast churn and simultaneous shutdowns | More cases and seeds, with the old ones kept |
| The selection of leaving voters, and the codec's memory limit | They assert the new rule and limit as exactly. |
| `peer_that_joins_in_a_partition…` | Its first version passed without the fix, because its peers never joined. It has the same bounds, and one more. |
| A scenario without an online peer | It ends its faults at the usual time. Before, it waited for its own clients forever. |
| A failed recovery in `lumen-bench machine` | It is a violation instead of the end of that machine. |
| The import crate | Its rewritten tests were reverted with the rewrite. Only calls changed. |
| `adopted_peer_outlives_its_handle…` | It was deleted with the function that only it called. |

## Bugs that left the manual

Each has a change of the code and a test, except the last.

| Bug | Fix | Test |
|---|---|---|
| Another key's retraction changes a miss, or names a false successor. | 38f11199 | `retractions_by_other_keys_change_no_miss_and_no_listing` |
| A publisher serves a withdrawn record for a day, or a restore keeps it. | 932c386f | `running_author_erases_what…`, `restored_records_that_were_withdrawn…` |
| A peer keeps a withdrawn record or takes it again (2 seeds). | 932c386f | `outside_slice.rs`, `target_whose_removal_was_not_durable…` |
| A damaged own record stays missing after its withdrawal. | 44222fdf | `damaged_saves_with_another_key…` |
| An abandoned `--replace`, and shared datasets | ace682a4 | `row_of_an_abandoned_replacement…`, `withdrawal_names_each_later_dataset…` |
| Too low a count of missing fields | 5b07628c | `records_without_the_filtered_field_count_once…` |
| The first export after many withdrawals waits. | 295053c0 | `listing_resumes_as_soon_as…` |
| A peer that joins in a partition takes a long slice. | 1c4d9dae, c632a563 | `peer_that_joins_in_a_partition…` |
| Seed 1000720609, a write on 3 machines | a5f9355c | `public_peer_becomes_an_introducer…`. The symptom has recurred, and is listed. |
| Seed 1000720532, a needless recovery | The scenario, as above | None. The symptom has recurred once, and is listed. |

Lost quorums under fast churn and the recovery beside a faulty disk were also removed as fixed. Their authors have listed both again. The limits of the design and the missed targets remain,
except that of convergence with skewed clocks, which the old manual's own figures did not show.

## A mutation check that does not run

The text that `first-proposal-is-an-origin` replaces left `lineage.rs` in 7a19164f, before the reviewed changes. By reading, `check_rules.py` therefore exits before it builds any mutant, unless it is given other names.
The rule is now `branch.find_founder(lineage).is_none()` in `origins.rs`. The texts of the other 78 edits, and of all planted bugs, are in the source.

## Three later changes

A second reviewer, a model that wrote none of them, judged these. It ran no mutant.

**dc6f89b4, `lowered_disk_quota_shrinks_the_slice_by_handoff`: the old test was wrong, and the store is right.** The reviewer repeated its workload on 5 real peers 52 times (32 with a release build, 20 with a debug build), and sampled the status and the files every 3 to 5 ms plus the time of the requests.

- The sawtooth is real. In 2 runs the files exceeded the quota again, by up to 97,769 B, but only at the next compaction, 2 s after the status had first shown at most 8,000,000. The test measures at once.
- The likelier cause is the file `reserve`. `directory_bytes` excludes it, as its doc comment says, and it has 16,384 B at that point. A status of about 7,992,884 gives the 8,009,268 of the failure. One run had 7,973,780 and 7,990,171; the failure itself was not reproduced. The test's comment omits this cause.
- At the end of each run, the status exceeded the files without the reserve by at most 4,536 B, and fell short by at most 81 B. Temporary files, and a compaction's uncommitted copies, put it up to 261,462 B behind for a moment. The 500,000 B of the two reserved log files cover that.
- After a status of at most 7,500,000, the files never exceeded 7,570,331 B. One run was still shrinking when its 48 s of sampling ended.
- The new test has the same workload, timeout and assertions, and requires 500,000 B more shrinking. **It is weaker in one respect:** it tolerates a status that is up to about 480,000 B too low. The old one could notice that only in the 5 runs whose status first passed the quota above 7,500,000; in the others, both measure at the same moment. `deletion_and_compaction_work_at_the_quota` bounds that error at 1,000 B, so the change is accepted.

**aac0a075, the lone founder's test: as strict, by reading.** The seed, the 50 records, the 180 s and both assertions are unchanged. Only the 2 members differ: they join late, instead of being those with the shortest slices. That it now fails without 8b54e2ef is its author's statement.

**e9d1be7b, the demo: no document promises otherwise.** The README, `--help` and the demo's output do not say which peers fail, and `docs/` does not mention the demo. Its checks are the same, but its fault is milder: it avoids 3 failures among the voters of one range where it can.
