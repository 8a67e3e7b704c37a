# Rows with several renamed count columns were repeated (partly open)

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** After 5 count columns were renamed and a column was moved or added, 54 of 60 rows were published again, even with `--similar-rows skip`.

**Cause.** A cell could take any column that has its value in any row. k counts have k! such mappings, and only the first 8 were tried.

**Fix.** If there are more, the cells that fit only one column select up to 8 rows of the file, and the values of the closest row vote for the other columns.
The right pair of columns gets a vote from every row, so it wins. A value that over 8 columns share has no vote.

**Open.** Rows are still repeated if the cells that fit only one column do not identify a row, as when every column shares its values with another. At least 4 of about 300 random edited tables
showed repeated rows, fewer than before; their causes were not traced. An index from values to rows, without columns, was not tried for lack of time.

**Tests.** `renamed_and_moved_count_columns_are_similar`. `known_issue_renamed_and_moved_columns_that_all_share_their_values_are_new` is expected to fail.

**Cost.** By reading the code: two more searches for such a published row, beside the 8.
