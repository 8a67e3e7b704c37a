# A workbook's filter made `--replace` withdraw the hidden rows

**Found by** the tester of leads, a model.

**Symptom.** With a reused `--private-rows drop`, a filter that was left on withdrew 19 of 23 rows.

**Cause.** The stored answer about a flagged row also covered hidden ones.

**Fix.** The option omits a hidden row, but withdraws its record only after a question that names the filter.

A later tester, a model, edited a keyless row before hiding it. It matched no record, so its record was withdrawn as missing. A newly hidden row beside a missing keyless one now causes the same question.

**Tests.** `reused_option_withdraws_no_row_that_a_filter_hides` and `row_that_stays_hidden_does_not_stop_the_withdrawal_of_another`.

**Cost.** One question for rows that are hidden on purpose. Its answer is `--forget published-rows`. At first a given `--private-rows drop` was, so a script that always passed it was never asked.
