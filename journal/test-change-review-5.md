# Fifth review of changed tests

A model that wrote none of it read the changes from `2ed24dd` to `c4dd2ef` that altered or removed a test, an oracle rule, a mutation or a promise. It built and ran nothing.
Measurements are the authors'. The simulator's checker did not change.

## Weaker

| Change | Was the former test wrong? | What was lost |
|---|---|---|
| Model: `resolve_reported_completion` | Yes. It flagged a miss after all last holders had returned, which the exception allows. | The rule is wider than its comment. `contacted` includes rounds from before the report, and it reads the source's present disk instead of the fetched one. A reachable copy and a false `complete` still fail. |
| `failing_holders_of_a_saved_record_…` is an ordinary test | It was an expected failure. | It [failed after the fix](bugs/failing-disks-block-leave.md), and passes since the timing changed. No test shows that **open bug**. |
| `cost_of_each_query_follows_its_result`: 131.2 kB instead of 96 | No. Asking authors raised the cost from 70.6 to 96.3 kB. | The slack stays 36%. But the test has no online author, who would send 320 kB (arithmetic). In small rings, an incremental listing's cost follows the archive, and this test cannot show it. |
| `background_work_yields_to_writes_…`: under 15 listing steps | No. A fix for slow exports exceeded it. | Listings need not rank below maintenance or catch-up, which the test's name and `Priority` still say. |
| `formatted_number_keeps_its_meaning` drops `"R"0` | No. It conflicts with the fix for `P12`. | Such an amount is the text `R12`, which a range omits. The case has no successor. |
| A case of renamed columns has no rounding; `"Plot "General` is dropped | No. Their fixes caused regressions, and were partly undone. | The first is an expected failure. The second publishes `12`, as 0.2.0 did. |

## As strict, or required

| Change | Reason |
|---|---|
| The test of `recover` has a replication of 6 (`daa782d`) | It was wrong: a range could lose 2 of 5 holders, which is churn. Its `not_found` was for an unsaved record. Faults and assertions are equal, and the precondition is stricter. |
| `leave_waits_for_the_fourth_copy_…` fails the substitutes too, and accepts over 4 copies | It relied on the bug. `leave` must still wait at exactly 3. Several substitutes can grow at once. |
| `replica_outside_the_slice_…` likewise, with a small quota and a restart | Its limits and exact counts are equal. A weaker version in between was replaced. |
| Two tests of a damaged last holder lack one more holder | They asserted an unneeded wait. Both sides of the new bound are asserted. |
| `probes_decay_further_in_a_large_ring`: 16 pings instead of 9 | The fix's cost. Bounds on the interval and on other contacts were added. |
| Two image tests supply log extents, and pass | Real rounds send them, and each has a control. One former input remains an expected failure. The other, separated holders without extents, is gone. |
| The author's only copy is an expected failure among 50 peers instead of 24 | The small ring has an ordinary test. |
| The image with its clock has a founding gap | It was a founder's image by accident. It still fails. |
| The missed dismissal restarts all peers, and reads through a joiner | It requires the same 20 absences, in two cases. |
| The Python test of a firewall, deleted | A simulated firewall replaces it, and the case without a relay is an expected failure. |
| A backup is cut at an entry | The case of `records` remains. |
| The page's count of fetched records | The former figure moved, and the total is asserted too. |
| `full_network.rs` shares helpers | One assertion runs 10 minutes later. |
| Model: no allowance for a pending check; rounds carry missing holders | Stricter, and the peer sends them |
| Other expected failures that became ordinary tests | Each keeps its assertion or adds cases. |
| Import tests that passed `--skip-equal-rows` for a while | Restored with the undone fix |
| New fields, shared queries, renames, an entry's ID, the advice `--format backup` | Mechanical |

## `check_rules.sh`

All 68 patterns match. Ten entries are new.

| Change | Verdict |
|---|---|
| "A source counts only while complete" uses a rules test | Accepted: a new rule masks it in the model. |
| "The founding gap is exact" disables both conditions | Weaker: it does not show that `gap.is_founding()` alone is needed. |
| 21 of the 29 model entries were not rerun | Open. Nothing shows that the looser oracle still detects them. |

## Promises

| Change in `guarantees.md` | Verdict |
|---|---|
| Joiners, old images and neighbors outside the range | The exception is narrower. `Miss::is_exempt`, which the text calls exact, and the model have no log extents, so only directed tests judge them. |
| A reader in a small ring asks every peer | Stronger. But an author that begins no response in 2 s counts as unreachable, and the exception names only silent holders. |

## Earlier changes

No other review covers these changes from `eb3a0f1` to `2ed24dd`.

| Change | Verdict |
|---|---|
| P3 lists nine more causes of `unavailable` | Weaker on availability as written. They describe vetoes that prevent wrong answers, and the bounds are unchanged. |
| Four clauses of the exception | Each is narrower or removed. |
| "Partial holders are recorded" uses the model; a new default bound | As strict |
| Model: `expire_partial_witnesses`; silent copies count with lost holders | The first limits only a new rule. The second is stricter. |
| The `leave` test's former set-up as an expected failure (`b45146a`) | It restored what the fourth review asked for. |
| Clocks in a partition are checked for 30 minutes instead of 12; a destroyed write is `lost` without a snapshot | Stricter |
| `scripts/test` has no separate run of expected browser failures | The remaining runs select every test. |
