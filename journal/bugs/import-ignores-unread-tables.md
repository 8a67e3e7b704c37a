# `--replace` withdrew the rows of unread tables in a ZIP archive or a JSON wrapper

**Found by** the import tester, a model, on real processes.

**Symptom.** Rows moved to another file of a plain ZIP archive or to another array of a JSON wrapper, or `meta.xml` no longer listed their table. `--replace` withdrew them with exit 0.
So it did if they moved to a sheet that had one cell at the previous import.

**Cause.** Each reader had to report the tables that it omitted, and only two did. An answer about a table covered anything with its name.

**Fix.** The unread tables are derived: every name that a reader offers to `--table`, and every entry of an archive, is unread until it is read. A reader that forgets a step now causes a question.
An entry in an unsupported format counts too; metadata, photos and recordings do not. An answer also ends when the cause of the omission changes, as when a sheet of notes becomes a table.

**Tests.** `rows_of_an_unread_table_of_any_format_are_withdrawn_only_after_a_question` and `sheet_of_notes_that_becomes_a_table_is_a_new_doubt`; `known_table_photo_or_array_inside_a_row_causes_no_question` against needless questions.

**Cost.** One question if a correction coincides with a new unread file or array, or with hiding an unread sheet.

**Still open.** A row that moves to a known unread table counts as deleted, for [the earlier reason](import-withdraws-doubtful-rows.md): `known_issue_row_that_moves_to_a_known_unread_table_is_withdrawn`.
