# Rows were repeated if columns were renamed and their values respelled

**Found by** a review of the documented limits, by a model.

**Symptom.** A table with new column names that a spreadsheet had also saved with other dates and decimal commas was published again without a question.

**Cause.** A renamed column was found only by equal text.

**Fix.** A published value that the file lacks is looked up by its readings, if any other text of its row is in the file.

**Second fix.** The lookup of any rounded value was [undone](import-unrelated-tables.md), because a temperature rounds to some count by chance. A second search now accepts rounding between numbers
with 2 decimals and 3 significant digits. A match is evidence only with several rounded cells, as coordinates have, and a mapping needs 3 such matches.
On real peers, 0 of 15,532 rows are repeated instead of 4,975. An unrelated table of that size took 4.6 s in a test build, and 1.1 s in the earlier release build.
The tests are `renamed_and_rounded_columns_are_similar` and `one_rounded_measurement_is_no_renamed_column`.

| Rejected | Result on real peers |
|---|---|
| One rounded cell as evidence | 283 of 300 unrelated measurements were skipped. |
| Requiring two rounded cells of every row | 318 of 15,532 rows were repeated. |
| One set of votes for both searches | 14 of 16,075 unrelated rows were skipped. |

**Open.** Coarser rounding is not recognized. `known_issue_renamed_columns_that_are_rounded_to_one_decimal_are_new` is expected to fail.

**Limit.** A row that keeps no name and no text is new. So is one with another value, as the manual says.

**Test.** `table_with_renamed_columns_and_respelled_values_is_similar`.

**Cost.** By reading the code: the distinct values of the new rows are held twice if a published table has other columns.
