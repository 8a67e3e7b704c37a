# Third review of changed tests

A model that wrote none of them read the changes from `7c5a24b` to `0a1eb99` that altered or removed a test (also inside a source file), a checker rule, the simulator or a
statement of the manual. Verdicts are from reading, unless they name a run. All figures are simulated. New tests were read only in part. Nobody else has reviewed the restorations.

## Weaker

| Change | What was lost | Outcome |
|---|---|---|
| `recheck_alone_restores_a_save_…`, unchanged | It passed without the recheck, because the periodic audit came within its 600 s. | Restored: 60 s. It fails without the recheck. |
| The directed tests of the audit, unchanged | All passed without the audit after a reconnection. | Restored: `resumed_author_audits_its_saves_at_once` fails without it. |
| `confirmed_replica_is_not_deleted_once_…`, unchanged | It passes without the growth check. It delays the deletion beyond the confirmations' lifetime, and relies on a checkpoint that was deleted. | Open. A campaign detects the removal of that check together with the job's cancellation. |
| `checks_of_holders_that_differ_by_few_records_need_no_dial` | Its limit rose from 12 to 24 dials. It gained 7 seeds, and allows no dial before a source exists. | The reason is true: `7c5a24b` fails on 10 of 16 seeds, with up to 16 dials. The 8 seeds need up to 17. Tightened to 20. |
| `rows_must_share_most_columns_to_have_one_key` | Deleted without a successor | Restored: `rows_must_share_most_columns_to_match` has its cases. |
| `missing_saved_record_requires_a_search_despite_a_valid_stamp` | It deleted the ctime file, so its stamp was valid only as one of 0.2.0, and only with creation times. | Restored: it writes the ctime. |
| `restart_verifies_recent_and_older_saves_…` | The limit of 40 kB per 4 s. The total omits a whole start without saves instead of 5 s. | Accepted: a paced audit misses its deadline. No test bounds the burst. |
| `verification_is_paced_by_its_ids_…` | It covers the recheck instead of the audit. | Accepted, for that reason |
| `checkpoint_of_the_first_release_is_parsed` | Only its name changed, but an older checkpoint restarts the export. | Accepted: no record is lost. It is an exception to the rule that every format opens in later releases. |
| Checker: writes after a `leave` (seed 4369) | They are not judged for timeliness. | Required by the fence. It covers only failed writes of the process that left, and has 3 controls. The seed was not replayed. |

## As strict, or required

| Change | Reason |
|---|---|
| Checker: the exception for a damaged or restarted deleter (seed 69) | It selects exactly the former rule, and all other deletions get a stricter one. The observer does take every vanished index entry for a deletion. It is wider than needed: damage to any of the deleter's files qualifies. The seed was not replayed. |
| Checker: `leave`, and the author's copy in convergence | Each only removes an exemption. |
| Workload: `lost` is a failed write | An unknown write was one too. |
| Simulator: smaller frames below 65 kB/s | Rates are unchanged, and real packets are smaller still. Run with the former frames, the existing directed tests with such links pass. Only two new tests need the change. |
| Simulated disk: link check, preallocation, read count | Additions |
| Model: claim times, open lineages, wrong clocks, `complete` | The messages exist in the peer. Faults, a bound and a violation were added. |
| `founder_without_a_neighbor_does_not_resume_…`, deleted | It asserted the bug. Its successor requires in 27 cases that the image is exposed. |
| `slow_own_disk_with_the_only_copy_gives_no_absence` | Four reads instead of one; `not_found` still fails. |
| `invalid_records_are_refused_and_resubmission_is_idempotent` | It asserted the stale receipt. The stored receipt is still compared whole. |
| `bad_sector_costs_only_the_records_in_its_page` | It asserted the deletion of the file. The set of records is still exact. |
| Two tests of damage acknowledge it, and one skips `log.end` | Findings persist until then. That file has no records. |
| Tests of the audit queue; two deleted tests of its checkpoint | Every address in 9 minutes, repeatedly, instead of once in 10. The checkpoint is gone. |
| Unit test of confirmations | The former assertion remains for one required machine. |
| `quotes_in_an_unquoted_tab_separated_file_stay_text` | One input has two valid readings. It must ask, and gives the same payloads with the option. |
| `mark_in_a_comment_applies_to_its_row_column_or_table` | The moved case marks more rows as private. |
| Spelling and rounding tables | All pairs remain, and are compared in both directions. |
| Filter tests; exit code of invalid export options | Matches must pass both filters. The manual gives 2 for usage errors. |
| Two new tests of stale confirmations | One needs 4 conclusive seeds of 8 instead of 1 of 1. The other keeps its assertions. Neither was rerun without its fix. |
| Snapshot version, new fields, renamed calls, added cases | Mechanical |

`scripts/test` runs all that it did. A Python test of an open bug is skipped if its set-up fails, so it can stop showing the bug unnoticed.
Two such browser tests were dropped without a direct successor: a second interruption of an import, and coverage measured just after machines die.

## Promises

| Promise | Verdict |
|---|---|
| A read ends within 8 s | Weakened to 8 s without progress. A slow reader needs that. But beside one holder at 4 kB/s a read took 16 s, and `7c5a24b` passes that test. |
| Up to 2 stalling machines delay `complete` by at most 30 s | Unchanged, and false after 2 recent losses; `7c5a24b` keeps it. This review found that the delay exceeded 90 minutes, and `e3798f7` made the losses expire. |
| Peers that stall or send malformed data are tolerated | Unchanged, but one holder's empty pages leave the ring uncovered, and stop a filtered listing. `7c5a24b` passes both tests. |
| The situations in which a proof fails | The table lacks a holder that reports records and stalls, and one that cannot read a record. |
| Resubmitting a record is harmless | Replaced: it can make a saved write pending. Required, because the old receipt proves nothing. |
| An author's only copy arrives within 10 minutes | Stronger, but true only while the IDs of all saves fit its uplink. |
| The exception of P3 | Narrower in the text. `Miss::is_exempt`, which the text calls exact, still excuses the removed cases. |
| Announcements, unreported losses, read errors, similar rows | Stronger, or more questions |

The first three have tests in the simulator's `known_issues/`.

## Mutation scripts

Neither script was run whole. All their patterns match.

- `check_planted_bugs.sh` did not compile, and two patterns of `check_rules.sh` had gone stale. Both are repaired.
- All 58 disabled rules compile. The 29 for the rules tests are detected, and so are the 8 of the model's 29 that were run.
- Of the 18 planted bugs, 13 are detected as the script says. `no-recheck` passed 12 seeds, and has a directed test instead. `deletion-before-handoff` passed the
  few `range-shrink` seeds that were run, and uses `full-quotas`, where 2 of 2 fail.
- Open: `no-growth-check` is undetected. `no-signature-check` fails 2 of 2 seeds, but not with the violation that the script expects. `withdrawal-without-holders` was not detected
  in 130 s, a small part of its 100 seeds.

## The majority of last holders

Seed 8736 failed with 2 of 6 complete holders missing after an outage of 47 s. The checker counted 2 of 3, because the others had been complete for under a minute. Another model
confirmed that the run is within the exception as 0.2.0 stated it. It rejected the first correction, which counted new holders even if they never returned, and proposed the present one: a new holder counts once it has returned.
