# Rows with several renamed count columns were repeated

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** After 5 count columns were renamed and a column was moved or added, 54 of 60 rows were published again, even with `--similar-rows skip`.

**Cause.** A cell could take any column that has its value in any row. k counts have k! such mappings, and only the first 8 were tried.

**Fix.** If there are more, the cells that fit only one column select up to 8 rows of the file, and the values of the closest row vote for the other columns.
The right pair of columns gets a vote from every row, so it wins. A value that over 8 columns share has no vote.

**Limit.** A table in which no cell fits only one column has nothing to select a row by.

**Test.** `renamed_and_moved_count_columns_are_similar`.

**Cost.** By reading the code: two more searches for such a published row, beside the 8.
