# `--replace` withdrew the rows of unread tables in a ZIP archive or a JSON wrapper

**Found by** the import tester, a model, on real processes.

**Symptom.** Rows moved to another file of a plain ZIP archive or to another array of a JSON wrapper, or `meta.xml` no longer listed their table. `--replace` withdrew them with exit 0.
So it did if they moved to a sheet that had one cell at the previous import.

**Cause.** Each reader had to report the tables that it omitted, and only two did. An answer about a table covered anything with its name.

**Fix.** The unread tables are derived: every name that a reader offers to `--table`, and every entry of an archive, is unread until it is read. A reader that forgets a step now causes a question.
An entry in an unsupported format counts too; metadata, photos and recordings do not. An answer also ends when the cause of the omission changes, as when a sheet of notes becomes a table.

**Tests.** `rows_of_an_unread_table_of_any_format_are_withdrawn_only_after_a_question` and `sheet_of_notes_that_becomes_a_table_is_a_new_doubt`; `known_table_photo_or_array_inside_a_row_causes_no_question` against needless questions.

**Cost.** One question if a correction coincides with a new unread file or array, or with hiding an unread sheet.

## A row that moved to a known unread table

An answer covered a table's name, so such a row counted as deleted. It now covers the table's content: the CRC-32 and size of an archive's entry, the items of a JSON collection, or the entered values of a sheet. A table that a reader does not hash is a new doubt each time.
That replaces the cause of the omission in the hash, so hiding an unread sheet no longer asks. Asking only about withdrawals without a successor was rejected: a moved row and a similar new one look like a correction.

**Cost.** One question if a withdrawal coincides with an edit of an unread table, and every unread sheet is parsed. The results of formulas do not count, because a summary would ask at each correction. A row that is copied to such a table, and deleted only after another import, counts as deleted.

**Tests.** `changed_result_of_a_formula_in_an_unread_sheet_causes_no_question`, `hiding_a_known_unread_sheet_causes_no_question` and `row_that_moves_to_a_known_unread_table_is_withdrawn_only_after_a_question`.

**Open.** The import tester, a model, found that a workbook with one dataset per sheet asks at each correction if both sheets are edited. The lost row was worse, so this stays: `known_issue_edit_of_the_table_of_another_dataset_causes_a_question`.
