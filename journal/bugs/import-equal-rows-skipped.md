# Equal rows of a separate file were skipped as published (partly open)

**Found by** the page tester, a model, and a review of the documented limits.

**Symptom.** A later list that contained an earlier one lost those observations without a question, if the rows had a time of day or were over 100.
An extended file that had been published with `--source` lost a row that equaled one of another file.

**Cause.** A time counted as a date, length counted as identity, and `--similar-rows skip` always implied `--skip-equal-rows`.

**Fix.** Only a date counts as one. An undated file under another path causes the question whenever it has new rows. If similar rows have a source,
the question offers it, and skipping them does not answer the question about equal rows.

**Second fix, undone.** A separate list at the same path that contains the whole earlier one counts as its extension. We tried asking if the earlier list had at most 100 rows and no dates, and took `3.1.12` for a plot code.
The tester of that fix, a model, showed on real peers that ordinary growing files then stopped: those with `year,month,day` columns, `17.5.24`, EXIF dates, Unix times or unique IDs.
No list of date notations is complete, and growing files are far more common than a list that repeats every row of another.

**Open.** Such a list counts as an extension, also under another path if it has over 2 equal rows and a code that reads as a date. An extension has the same bytes and path, and editors replace the inode in both cases, so no test tells them apart.
The only remedy is to ask about every extension, but the manual promises that an extended file publishes its surplus.

**No bug: skipping only some equal rows.** `--skip-lines` with `--source` does it, in every format with lines. Only the user knows which rows those are, so no shorter answer exists. A JSON array must be edited instead.

**Tests.** `undated_file_that_contains_another_one_causes_a_question`, `short_file_that_grows_at_its_path_causes_no_question`, `skipped_lines_and_a_source_publish_only_some_equal_rows`,
`test_extended_file_is_offered_its_earlier_source` in the browser, and `known_issue_separate_list_at_the_same_path_counts_as_an_extension`, which is expected to fail.

**Cost.** One question for an undated file that was extended and either moved or uploaded.

**Checked again.** In one run a user appends a row, and in another writes a second list with the same bytes to that path. Release 0.2.0 documents that the first publishes one row without a question, so asking would break its scripts. Nothing was changed.
