# An interrupted import stayed unfinished after a sorted file had published its rows

**Found by** the page tester, a model.

**Symptom.** The status listed the import until it was dismissed.

**Cause.** Only a file that started with the same rows continued it.

**Fix.** So does a file that has all its new rows, by [their stored keys](import-foreign-rows-in-history.md). If one of those rows was changed or deleted,
it may be unpublished, and the entry stays.

Release 0.2.0 stored no keys, but its history has a sum of the rows' hashes, also combined with the path. A sliding window finds that sum if the added rows are adjacent, or at both ends.
The path separates imports with equal counts. On a real peer with two killed imports of 150,000 rows, a reversed file with 500 more continued only its own.

**Open.** Scattered new rows need a subset sum, which was not built; `known_issue_scattered_new_rows_do_not_continue_an_import_of_release_0_2` is expected to fail.
The entry also stays if another import has its counts and path, or its counts if it was an upload or stdin, and if all its rows are published and older entries were deleted.

**Tests.** `path_separates_imports_with_equal_counts`, `sorted_file_is_found_beside_adjacent_new_rows`, `sorted_file_with_all_rows_continues_an_interrupted_import`, `sorted_file_continues_an_import_of_release_0_2`, `reordered_file_continues_only_the_sole_import_with_its_counts`.

**Cost.** Two sorts of the rows' keys.
