# `--replace` could not withdraw a file whose rows are all private

**Found by** the tester of leads, a model.

**Symptom.** It exited with 1, and did not say that the rows stay public.

**Cause.** A file without publishable rows was refused before the comparison.

**Fix.** With `--replace` it is compared. Without, the error names both ways to withdraw the rows.

**Tests.** `replacement_withdraws_a_file_whose_rows_are_all_private`. The model test found that such a first import then asked about every column, which is fixed too.

**Cost.** None.
