# One wide record emptied other contributors' rows

**Found by** the client tester, a model, on real processes of 69876ded.

**Symptom.** Beside a matrix of 1,100 columns, `species` was null in most Parquet rows of other authors, with exit code 0 and no note.

**Cause.** The 1,024 columns went to the fields in ID order, and a record with any other field got no cell at all.

**Fix.** A record fills the cells that have a column, and keeps its whole payload in `record_payload_text` if one is missing. The result counts such records.
Each record divides a weight of 1 among its fields, and the heaviest fields get the columns. Plain frequency was the first idea, but 2,000 plots of a matrix would then displace `species` of 200 observations.
The tester of that fix, a model, then displaced `species` with 1,100 records of one field each, so the authors now take turns.
With turns of one column, a second tester, a model, lost the fields that all 150 authors shared, because they counted for their first author. A turn is now half of the columns, so weight alone decides unless one author brings more.
The number of tracked fields is bounded. After an eviction, a field that seems new is text, because its earlier values are unknown.

**Cost.** One addition per field.

**Tests.** `wide_records_leave_the_usual_columns_to_the_others`, `fields_of_all_records_keep_their_columns_among_many_authors` and `no_author_takes_the_columns_of_another_or_of_pyarrow`.
