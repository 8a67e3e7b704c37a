# The page could not run an import without new rows

**Found by** the client tester, a model, in Chromium.

**Symptom.** If the only new row was skipped, the page had no button, so the dataset never stored that row, and the next import published it. Nor could a second computer adopt the records of an unedited file.

**Fix.** A preview of a dataset always has a button.

**Test.** `test_import_without_new_rows_remembers_a_skipped_row`.
