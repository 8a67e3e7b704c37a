# A column that was hidden for one save left all records

**Found by** the importer tester, a model.

**Symptom.** With a reused `--private-columns drop`, `--replace` replaced every record by one without the column, and later imports kept dropping it.

**Cause.** Only hidden rows had a question.

**Fix.** An import asks before a hidden column that the dataset has published changes its plan.

**Tests.** `hidden_column_leaves_the_published_records_only_after_a_question`.

**Cost.** One question for a column that is hidden on purpose.
