# Review of the changed tests from ab73845 to 69fb351c

The test reviewer, a model that wrote none of the changes, read the diffs of the checker, the scenarios, the guarantees and the tests.
It ran only the cases under "Restored" and "Strict forms that fail". All figures are from simulation, with one run per seed.
It judged the tests of `lumen-completeness` and of import similarity by their file and test names only, and did not review new tests that replace none.

Reading found where a schedule had changed, but not whether that mattered. Running the old schedules did: 4 of them fail.

## Strict forms that fail

These ran on commits from b8b95086 to bf039841. The results for ab73845 are what its tests assert; they were not run again.

| Test of ab73845 | Change | Result of the old form |
|---|---|---|
| `withdrawn_witness_exposes_a_founder_image_also_after_its_departure` | Deleted | **A saved record is `not_found`.** The founder returns on an image from before its first neighbor, and gets 3 new peers. A withdrawn peer of the real network is online, and does not expose it. A reverted sole voter is outside the fault model, but the released test required `unavailable`. |
| `saturated_shutdowns_beyond_a_bridged_partition_hide_no_save` | The case without a partition was dropped | Of 11 peers, 3 holders and an author with round trips of 1.2 s shut down cleanly at once. After 11 minutes, 8 of 20 misses are `unavailable`; the test required none. The cause was not traced. |
| `gossip_leaves_a_slow_uplink_to_the_outbox` | The load starts 5 s later, after the change of voters | Rounds send 10 or more records over the slow uplink. |
| `save_just_before_a_kill_is_not_lost_to_damage_that_includes_the_log_end` | Renamed, without `lost_write_count == 0` | The count stays 1, although only a replica was damaged and all writes are `saved`. |

Since then, 1ca935bf has restored the second as a passing test, with a fix that the reviewer did not run. The first is now an expected failure, a known issue and an assumption of P3. It remains a regression from ab73845.

## Open objections

| Subject | What is weaker | Strict form |
|---|---|---|
| `members_save_writes_after_one_author_has_filled_the_network` | A passing test became an expected failure, and a known issue. It panics before it checks that the other members still save. | Fix the regression. Until then, check the members' saves in a passing test. |
| `test_holders_with_a_backlog_do_not_confirm_absence` | This expected failure on real processes was deleted, instead of becoming a passing test. | Keep its schedule, and require no 404 for a saved record. |
| `is_revert_bound_exceeded`, `OldDisk`, `LongOutage` | Nine voters tolerate 2 reverted disks, but the checker judges no miss after 2. Both faults now revert one machine at a time, also in the regression seeds. | Judge 2 reverts where 9 machines hold the address, and restore the faults. |
| `check_recoveries` | One offline peer or one damaged disk permits `lumen recover`. So a recovery after a few flipped bits passes. | Permit it only after an address has lost several holders for good. |
| `check_timely_saves` | It required 99% of the writes to be saved in time under every fault but a partition. During faults other than churn, 4 copies now suffice. | Keep the 99% while there is no partition, and at most one holder is impaired. |
| `is_copy_online` | P2 exempts an only copy at its author, outside the slice. The guarantee includes that copy, and the audit delivers it after a recovery. | Exempt it only in a run without a recovery, and reword P2. |
| Three tests of network time in a partition | Each side now has its own median, as intended. No test covers the hazard that the old comment named: one side takes records that P4 forbids after the heal. | Run those schedules with whole peers, and judge them by A3. |
| `Step::Write` before `Step::Probe` | A probe reads only saved records. With 4 writers cut off, as in `saturated_shutdowns_…` and `records_pending_handoff_…`, few or none of theirs are saved. | Add a case with a majority of writers, and assert a save. |
| `known_issue_only_copy_at_the_author_is_absent_…` | It forges a receipt without a quorum, so it shows no issue any more. | Lose the holders and recover, or delete it. |
| Two import tests | A ZIP of photos beside a table, and `"big"` in a tab-separated file, were read without a question. The first case is gone, and the second passes an option. | Both changes are deliberate. Assert the two questions. |

## Restored

| Case | Note |
|---|---|
| Seed 9101172 | It is a regression seed now, with its 39 fault kinds. |
| A crash and 5 simultaneous shutdowns | The shutdowns had become 2 s apart. |
| `not_found` after the shutdowns that follow a heal | The assertion had moved before the shutdowns. |
| Two old images among 9 voters | New. It fails if the discount is at most 1. |
| `records_in_flight_are_not_fetched` | It passes without the added delay of 5 s. |
| Rounds per peer after a merge | The limit had risen from 8 to 27. The run takes 16, so it is 20 now. The doubling is a cost of the quorums. |
| Saves beside voters with slow downlinks | The limit on `saved` had risen from 6 s to 30 s. Most take 6.8 s, so it is 8 s now. |

Their authors restored `peer_leaves_over_a_slow_link`, and made seed 3 of the restarted full rings pass.

## Accepted

| Reason | Tests |
|---|---|
| Stricter | The checker of misses, listings, catch-ups and deletions. Catch-up beside misbehaving holders. Former expected failures that now must pass. |
| Only a deleted mechanism | `lumen-completeness`, announcements, suspicion, merge counts, log extents, searches and rechecks of authors, peers and tickets of 0.2.0, import similarity, and their planted bugs. |
| No quorum, so 4 copies within the same timeout, and `saved` after the heal | Gossip, hedging, overload, isolation, merges and withdrawal. The helper `replicate_records` trusts the result's list; `write_replicated_records` and the checker inspect the disks. |
| A record must be on a quorum to be due | Catch-up, listings and silent holders. In `slow_own_disk_leaves…` the record is a pending write. `holders_that_report_records_and_never_deliver…` covers a saved one. |
| Most voters are lost for good, so the test recovers first | Isolation, failing disks, `leave` and withdrawal. Two tests of `leave` now fail the disks only after the votes are handed over. |
| Growth without a quorum waits 10 minutes | Longer waits in `leave`, withdrawal and merges. |
| Changed promises | Write statuses after damage, datasets, dates with unknown parts, labels and conditional formats in workbooks. The checker of P4 allows wrong clocks 2 more minutes after a heal, until the rings have merged. |
