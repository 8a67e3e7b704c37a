# An interrupted import stayed unfinished after a sorted file had published its rows

**Found by** the page tester, a model.

**Symptom.** The status listed the import until it was dismissed.

**Cause.** Only a file that started with the same rows continued it.

**Fix.** So does a file that has all its new rows, by [their stored keys](bug-import-foreign-rows-in-history.md). If one of those rows was changed or deleted,
it may be unpublished, and the entry stays.

**Test.** `sorted_file_with_all_rows_continues_an_interrupted_import`.

**Cost.** Two sorts of the rows' keys.
