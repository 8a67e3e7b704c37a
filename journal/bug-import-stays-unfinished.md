# An interrupted import stayed unfinished after a sorted file had published its rows

**Found by** the page tester, a model.

**Symptom.** The status listed the import until it was dismissed.

**Cause.** Only a file that started with the same rows continued it.

**Fix.** So does a file that has all its new rows, by [their stored keys](bug-import-foreign-rows-in-history.md). If one of those rows was changed or deleted,
it may be unpublished, and the entry stays.

Release 0.2.0 stored no keys, but its history shows that some import had exactly the file's rows, in any order. If only one entry of the log fits the counts of rows and of published rows, it is that import.
Otherwise, or if the file also gained rows, 0.2.0 stored nothing that identifies it, and the entry stays until it is dismissed. The same holds if no row is new and older entries were deleted.

**Tests.** `sorted_file_with_all_rows_continues_an_interrupted_import`, `sorted_file_continues_an_import_of_release_0_2`, `reordered_file_continues_only_the_sole_import_with_its_counts`.

**Cost.** Two sorts of the rows' keys.
