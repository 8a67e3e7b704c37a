# A workbook's filter made `--replace` withdraw the hidden rows

**Found by** the tester of leads, a model.

**Symptom.** With a reused `--private-rows drop`, a filter that was left on withdrew 19 of 23 rows.

**Cause.** The stored answer about a flagged row also covered hidden ones.

**Fix.** The option omits a hidden row, but withdraws its record only after a question that names the filter.

A later tester, a model, edited a keyless row before hiding it. It matched no record, so its record was withdrawn as missing. The first fix asked only beside a newly hidden row. The next tester, a model, ended that with one import without `--replace`, and did the same with an unclear flag.
The third fix asked about a missing keyless record beside any row that was withheld for a doubtful reason. It [had gaps too](import-withdraws-doubtful-rows.md), and the rule is now inverted.

**Tests.** `reused_option_withdraws_no_row_that_a_filter_hides` and `edited_row_without_a_key_or_a_clear_mark_is_withdrawn_only_after_a_question`.

**Cost.** One question for rows that are hidden on purpose. Its answer is `--forget published-rows`. At first a given `--private-rows drop` was, so a script that always passed it was never asked.
