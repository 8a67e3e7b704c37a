# An unrelated table counted as similar, and was compared slowly

**Found by** the tester of the last import fixes, a model, on real peers.

**Symptom.** After an hourly `date,site,temperature`, a daily `date,site,frog_count` caused the question about similar rows, and `--similar-rows skip` omitted its new rows.
5,000 rows of decimals after 5,000 rows of counts took 25 s instead of 0.4 s.

**Cause.** The fixes for [displayed formats](import-displayed-formats.md) and [renamed columns](import-renamed-and-respelled.md) combined: a date agreed with each time of its day, 13 with 12.87, and any column with any other.
So nearly every row had a match, and each search visited hundreds of values.

**Fix.** The combinations are undone. An ambiguous reading counts only between rows with the same columns. A renamed column is found only by equal values, and without rounding if a value is respelled.
A search does not list the values that its tolerance excludes. Also, `align_row` made a binary search in a list that is not sorted if a value is respelled; it uses a map, which has no test of its own.

[Daily values](import-daily-values.md) in the same columns were fixed later.

**Tests.** `daily_table_is_not_similar_to_the_readings_of_a_logger`, `counts_are_not_renamed_and_rounded_measurements`.

**Cost.** A table is repeated, as in 0.2.0, if it is both renamed and rounded, or if it both loses its times and gains or loses a column.
