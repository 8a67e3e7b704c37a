# Combined column edits published every row again

**Found by** the third clients tester, a model.

**Symptom.** On real peers, 20 of 20 rows were repeated without a question after columns were renamed and moved, or renamed and added. So they were after
one such edit and appended rows, if another file with the same header had been published.

**Cause.** Only a hash of all words in order recognized renamed columns. A pair counted only if half of the file, or half of all published rows with those columns, was paired.

**Fix.** A published column that the file lacks is mapped to the column that has its values in most matching rows, and rows are also compared under that mapping.
Three pairs that share 4 values, or a whole row of 3 with a date, count however many other rows exist.

**Test.** `combined_column_edits_cause_a_question`.

**Cost.** By reading the code: if a published row has a column that the file lacks, 16 B per distinct new value and up to 8 more searches for that row.
Three chance matches with a table of other columns cause a question.
