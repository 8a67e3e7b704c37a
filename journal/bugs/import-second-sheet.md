# Rows of a second sheet were skipped as published

**Found by.** The clients tester, a model.

**Symptom.** After `--table "North pond"`, the import of `--table "South pond"`, with the same 2 undated rows and one more, published 1 row without a question.

**Cause.** The import history identified a file by its path, so the second table looked like the first one with an added row.

**Fix.** The selected tables are part of the path in the history.

**Tests.** `equal_rows_in_another_sheet_cause_a_question`, with real peers.

**Cost.** A small table that an earlier release imported with `--table`, or that is repeated with another selection, causes the question about equal rows once.
