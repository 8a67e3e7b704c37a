# A workbook's filter made `--replace` withdraw the hidden rows

**Found by** the tester of leads, a model.

**Symptom.** With a reused `--private-rows drop`, a filter that was left on withdrew 19 of 23 rows.

**Cause.** The stored answer about a flagged row also covered hidden ones.

**Fix.** A reused option omits a hidden row, but withdraws its record only after a question that names the filter.

**Tests.** `reused_option_withdraws_no_row_that_a_filter_hides`.

**Cost.** One question for rows that are hidden on purpose. A given `--private-rows drop` is its answer, so a script that always passes it is not asked.
