# Review of the weakened checks, and of the tests that changed for 0.4.0

The reviewer, a model that wrote none of the earlier changes, went through the tests that reviews [8](test-change-review-8.md) to [10](test-change-review-10.md) left weaker, and the checkers' allowances.
Its own changes, under "Restored" and "Checkers", have had no second reader. It ran the tests that it changed; a verdict without a run is by reading.

## Restored

| Test | Now | Run |
|---|---|---|
| Tests of open bugs on real processes | A failed set-up fails the test instead of skipping it. Only a missing root, `ip`, `nft`, `faketime` or browser skips. The 3 expected failures that CI runs are strict. | Those 3, three times |
| Both tests of busy rings | They must pass. | Once each, with a release build on 3 cores: 320 s and 154 s |
| `gossip_leaves_a_slow_uplink…` | The sleep is gone, so it has its first form. It passes, but the README's line on a change of voters stays: no change is known to have fixed that. | Passes |
| `all_holders_of_an_address_leave_at_once…` | It writes 10 s after the joins, and excuses no peer. The old schedule, which excuses the last 5 joiners, is a second test. | Both pass |
| `cluster_without_its_last_holders…` | The survivor that remembers the deleted founder is a case again. A founder no longer hands its vote to a single peer, so the order of the shutdowns does not matter. | Passes |
| A ZIP with a photo | It is read without a question again, which is asserted. The question for quotes between tabs already had its test. | Passes |
| `RECOVERY_TIMEOUT` of `lumen-bench machine` | 120 s again. The run for which it was raised missed 180 s too. | Not run |
| `list_origins` | A rule test and a mutation cover a founder's first proposal. | The test passes, and detects the mutant. |
| The planted bug `deletion-before-handoff` | [It had stopped deleting anything.](bugs/planted-deletion-deleted-nothing.md) | Seeds 0 and 1 of `full-quotas` detect it. |
| The fuzz target `exchanges` | [It refused to start.](bugs/fuzzing-of-0.4.0.md) | Passes |

The texts of all mutations and planted bugs are in the source. The other mutants and planted bugs were not run.

## Checkers

| Allowance | Now |
|---|---|
| Misses after a recovery or after too many reverts; returned withdrawn records | [Ended earlier.](test-change-review-11.md#as-strict) |
| A `partial` confirmer on any impaired disk | Only on one whose quota or capacity the test has lowered. A slow or failing disk excuses nothing. The product's other condition, fewer than 4 complete holders, is implied: with 4 the rule passes anyway. 12 seeds of `full-quotas` and 9 of `range-shrink` pass. |
| A write that a clock step makes a future one needed 4 copies. | That was a false alarm. Only a step during the request, which puts the record beyond the limit, excuses it. |
| Real runs judged an export only in the first shard. | Every shard judges its part. |
| Two lost disks anywhere excused every answer about a withdrawn record in a real run. | Only those of the record's holders do. |
| Real runs allowed 100 ms of misses. | The default of `--clock-error-ms` was already 0. |
| Real runs cannot show a missing fsync, inspect disks late, trust the reported bytes of a round, and need `--faults-ended` for the bounds on availability. | **Unchanged.** Only the simulator checks those without help. |

## The old test was wrong

| Test | Why, and what the replacement keeps |
|---|---|
| `merge_completes_every_chunk…` | A catch-up needs a quorum's votes, which alone exceed 8 rounds. It takes 14, against a limit of 16. |
| `small_writes_of_idle_and_busy…` | No promise gives all holders a record within 2 s. It requires a quorum then, all holders after the longest delay of a push, a third of the datagrams, and under 1% of the copies by gossip. |
| `upgrade_reports_any_damage…` and 3 others | A log of 0.2.0 does not show whether the damaged frame was a write, so a count of 1 was a guess. The flag and the count are asserted exactly. |
| Saves beside slow downlinks | 65,536 B at 10 kB/s take 6.55 s (arithmetic), so no quorum can have them in 6 s. The 3 copies are still due then. |
| `sources_behind_nat_get_work…` | Catch-up stops dialing at 8 uplinks on purpose. At least 6 are behind NAT, which is the test's subject. |
| `lowered_disk_quota_shrinks…` | It compared two sizes that differ by the reserve file. A store test bounds the error of the status at 1,000 B. |
| The checker's `not_found` beside an unmatched retraction; the simulated operator's wait | The reasons of review 10 hold. |
| `no_priority_starves`, `work_that_times_out…`, `create_shedding_controller` | They asserted the rates of a replaced controller. The first has exact counts for writes, and the old bounds for other work. |
| `known_issue_peer_without_reassembly…` | It stood for release 0.2.0, which cannot join. Deleted. |
| `first_scrub_pass…` | Its 9 minutes were a rate of the scrub, which tests of the present rates replace. |

## Still weaker

| Test | Why it stays |
|---|---|
| `members_save_writes…` with seed 1 | An open bug, with an expected failure. |
| `recent_images_hide_no_record…`, `restore_old_disks` | Two images among 8 voters hide a record, which ab73845 did not. That is a known issue with an expected failure. |
| `segments_of_both_directions…` | The first TCP link still assumes an MTU of 1,200 B. |
| `test_holders_with_a_backlog…` | It passed 3 of 3 runs, in 125 s. It stays out of CI: its backlog lasts about 200 s, which slow shutdowns could use up. |
| `MAX_REPLACEMENT_TIME`, two deleted benchmarks and the routing model | They check no promise. |
| The 8 s of a shutdown's handover, and the seeds of the fast-churn test | No test was added. |

## Tests that changed for 0.4.0

By reading the diffs up to 08918807. New tests that replace none were not judged.

| Test | Verdict |
|---|---|
| The checker's rule for a recovery | Stricter: an address that has been complete on 8 machines may need none after 2 losses. |
| `own_pending_writes_beyond…` (6 peers), `voter_with_a_lost_or_damaged_state_file…` (5), `two_stopping_voters…` | As strict. The product keeps offline voters on purpose, and the new sizes reach the states that the assertions need. |
| `failures_that_are_20_s_apart…` | The same seeds in CI. It no longer takes further ones, because seed 23 fails; that is an expected failure. |
| The demo's choice of peers | Deleted with its function, which had avoided a bug. |
| `late_timers_are_a_queuing_delay…`, `probes_decay_further…` | The same bounds for the case that keeps the rule, and a new test for the other. |
| `replica_outside_the_slice_is_deleted…` | Its earlier form, with one recovery. |
| `changed_slice_costs…` | Unchanged in the end: its older form fails on 8 of 16 seeds of any build, by its author's runs. |
| `holders_that_withdrew_for_lack_of_room…` | The old test was wrong: it required a quorum from 2 of 4 replicas, which holds only at some addresses. **Weaker in that one of 12 seeds must have it, instead of seed 1.** All 12 must deny nothing, and have a quorum with 3. |
| `replacement_withdraws_a_record_only_once…` | The old assertion withdrew a row that may be the pending one. The final state is asserted as before. |
| `records_await_a_spread_only_where…` | Added and deleted within this release, with its rule. |
| `write_outlasts_a_stall…`, `dataset_is_not_reported_as_withdrawn…` | Each waits for a settled ring before its fault, with the same assertions, by their authors' descriptions. |
| The large tests of overloads | They must pass now, with unchanged bodies, but only with a release build. |
| The import's notes for private rows, and its question on a second computer | The old assertions stated a false "Dropped" or a leak. Each keeps its counts. |
| `ownership_model`, `withdrawal_model` | Each permits one more question, which a fix of a leak or a loss requires. No seed or limit is gone. |
| The order of day and month | The old cases let a time of publication decide. The new test tries every minute of a day; see below for midnight. |
| `cursor_reports_the_withdrawals…` | The old case and a new one |
| Two tests of peers without TCP | The same assertions. A port that is closed from the start has a new test. |
| Read errors during a replay | Stricter about the damaged ranges. They allow two failed starts, which is the documented cost. |
| The scrub's rate | Replaced by tests of the new rates. |
| `full_disk_is_compacted…` | As strict: the stored part of a refused batch must survive, and does not count toward the 170 records. |
| Expected failures that now must pass | Their assertions are unchanged or more exact. |

## Tests that changed after 08918807

A second reviewer, a model that wrote none of these changes, read the diffs up to 1eb72b92 and ran nothing.

| Test | Verdict |
|---|---|
| `offline_replacement_keeps_an_unsaved_record…` | **Weaker:** it is an expected failure, because [its fix lost saved records](bugs/offline-replacement-publishes-replaced-row.md) and was undone. A new test covers that loss. The expected failure lacks the old case of an unpaired edit, and the check of the remaining rows. |
| `growing_file_is_asked_at_most_once…` | Stricter about needless questions, and **weaker** about a leak: a withdrawn row's short key asks nothing now. [That fix refused unrelated files](bugs/import-short-key-leaks.md) and was undone. The leak has an expected failure. |
| `no_time_of_publication_decides_the_date_order` | **Weaker** by one of 2,880 times, midnight UTC, which has an expected failure. An imported date has the same timestamp, so no reader can tell them apart. It also tries periods now. |
| `date_column_is_iso_8601…` | 3 cases at midnight UTC expect their earlier, exact dates, for that reason. 5 cases are new. |
| `row_from_another_computer_is_noticed_despite_a_valid_stamp` | Stricter: the first command must leave the stamp valid, or the added offline import fails. |
| `cursor_reports_the_withdrawals…` | Stricter: a refused run must not advance the cursor. |
| `check_named_losses` | The same condition, with a message |
| `known_issue_peer_without_reassembly…` | Rightly deleted: a peer of another wire version exchanges no packets that need reassembly. |
