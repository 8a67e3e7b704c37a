# `--replace` withdrew rows that were omitted for a doubtful reason

**Found by** the tester of the [question about doubtful withdrawals](import-filter-withdraws-hidden-rows.md), a model, on real processes: the first four cases. The developer of the fix, a model, found the others by listing every way in which a row can be omitted.

| `--replace` withdrew valid records, with exit 0, if | Because the question |
|---|---|
| another source was imported after the upgrade | was ended per dataset, but an import compares one source |
| a row got a new key and an unclear flag | covered only missing records without a key |
| a sheet was hidden, and `--forget table` read the other | needed `--table` |
| an edited keyless row was hidden, and a similar one added | ignored a withdrawal with a successor |
| `--table` named a sheet that was now hidden | took every mark for certain but two |
| an edit gave a row invalid coordinates or no date, and a reused option skipped it | knew only private rows |

**Cause.** The question listed the situations in which it asks, and four testers in a row found one more.

**Fix.** The rule is inverted, in `comparison/doubts.rs`. A mark is certain only where its reader says so, and every other omitted row and every unread table is a doubt. Beside a doubt that may have a record, `--replace` withdraws nothing without an answer.
A doubt has no record once an import has found every record among its public rows, or has asked about the others. The dataset stores those doubts by source, as a multiset of hashes, and loses each one that leaves the file.

| Option | Result |
|---|---|
| Four more conditions | Leaves the last two cases open. |
| A key proves a correction | Unsound. A formula renumbers the rows after an insertion, the hidden last row gets a new key, and another row "corrects" its record. |
| Equal cells prove that a row is private | Unsound. Of two identical rows, one gets a clear mark and one is hidden, and both records match the first. |
| Ask beside any doubt, and store nothing | A file with a permanent filter or lookup sheet asks at each correction, so scripts would always pass the answer. |
| Hash an unread table's content | Each edit of June would make the next correction of May ask. Rejected at first, and [adopted later](import-ignores-unread-tables.md), because a moved row was lost. |

The model test also showed a needless question: after an import without `--table`, naming every sheet counted as omitting one. The dataset now stores the tables that it has read.

**Tests.** `no_combination_of_edits_withdraws_a_doubtful_row_unasked_or_repeats_an_answered_question` combines edits of keys, flags, order, hidden rows and sheets for two sources. It also fails if a clean file or an answered doubt causes the question. Without the fix, its first seed fails, and so do:
`import_of_another_source_does_not_end_the_question_about_new_marks`, `row_with_a_new_key_and_an_unclear_flag_is_withdrawn_only_after_a_question`, `rows_of_a_hidden_sheet_are_withdrawn_only_after_a_question`,
`new_row_succeeds_an_edited_hidden_one_only_after_a_question`, `row_that_a_reused_option_rejects_is_withdrawn_only_after_a_question` and `equal_key_or_equal_cells_prove_no_withdrawal_beside_a_new_doubt`.

**Cost.** One question if a correction coincides with a new or edited doubtful row, or with a new unread sheet, also in a file with a key. A keyless file with old doubts no longer asks at each deletion.
`datasets-v2.json` has two more optional fields, and about 20 bytes for each doubt (arithmetic). A dataset without them counts as unanswered, which is also its migration.
