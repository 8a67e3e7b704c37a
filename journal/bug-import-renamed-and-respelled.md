# Rows were repeated if columns were renamed and their values respelled

**Found by** a review of the documented limits, by a model.

**Symptom.** A table with new column names that a spreadsheet had also saved with other dates and decimal commas was published again without a question.

**Cause.** A renamed column was found only by equal text.

**Fix.** A published value that the file lacks is looked up by its readings, if any other text of its row is in the file.

**Open.** Rows are repeated if columns are renamed and numbers rounded. The lookup of rounded values was [undone](bug-import-unrelated-tables.md), because a temperature rounds to some count by chance.
`known_issue_renamed_and_rounded_columns_are_new` is expected to fail.

**Limit.** A row that keeps no name and no text is new. So is one with another value, as the manual says.

**Test.** `table_with_renamed_columns_and_respelled_values_is_similar`.

**Cost.** By reading the code: the distinct values of the new rows are held twice if a published table has other columns.
