# A corrected event left its occurrences at the old date

**Found by** the import tester, a model.

**Symptom.** `--replace` corrected an event from 2015 to 2025, and its occurrences stayed in 2015. A corrected `--date-order` changed nothing either.

**Cause.** Rows were paired by their digest alone.

**Fix.** `--replace` corrects an own record whose timestamp is not what the column gives. Other imports count such rows in a note, because a question would stop every import after a timestamp column is added.

**Tests.** `replacement_corrects_the_timestamp_of_an_equal_row`.

**Cost.** The first `--replace` after a timestamp column is added corrects every row. Differences under 1 s are not seen, because identical rows are shifted.
