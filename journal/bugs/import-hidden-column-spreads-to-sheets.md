# A column that one sheet hides was dropped from all sheets later

**Found by** the import tester, a model.

**Symptom.** Repeating a command on an unchanged workbook found 8 changed rows, and `--replace` published them without coordinates.

**Cause.** Columns are hidden by sheet, but the dataset stored the dropped ones for all.

**Fix.** For such a column the dataset stores the tables that publish it. Storing those that hide it would fail open for a renamed or new sheet.

**Tests.** `column_that_one_sheet_hides_stays_published_in_the_other_and_dropped_in_that_one`.

**Cost.** One more pass over the payloads for each such column. A dataset of 0.3.0 needs `--add-columns` once.
