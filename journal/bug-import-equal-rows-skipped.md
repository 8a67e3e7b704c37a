# Equal rows of a separate file were skipped as published (partly open)

**Found by** the page tester, a model, and a review of the documented limits.

**Symptom.** A later list that contained an earlier one lost those observations without a question, if the rows had a time of day or were over 100.
An extended file that had been published with `--source` lost a row that equaled one of another file.

**Cause.** A time counted as a date, length counted as identity, and `--similar-rows skip` always implied `--skip-equal-rows`.

**Fix.** Only a date counts as one. An undated file under another path causes the question whenever it has new rows. If similar rows have a source,
the question offers it, and skipping them does not answer the question about equal rows.

**Second fix.** A separate list at the same path that contained the whole earlier one still counted as its extension. That causes the question too, if the earlier list has at most 100 rows and no dates.
A plot code such as `3.1.12`, which the fourth clients tester saw pass for a date, is none.

**Open.** A longer or dated list at the same path still counts as an extension. An extension has the same bytes and path, and editors replace the inode in both cases, so no test tells them apart.
The only remedy is to ask about every extension, but the manual promises that an extended file publishes its surplus. So the import asks where a coincidence is plausible.

**No bug: skipping only some equal rows.** `--skip-lines` with `--source` does it, in every format with lines. Only the user knows which rows those are, so no shorter answer exists. A JSON array must be edited instead.

**Tests.** `undated_file_that_contains_another_one_causes_a_question`, `short_undated_list_that_overwrites_a_part_of_itself_causes_a_question`, `skipped_lines_and_a_source_publish_only_some_equal_rows`,
`test_extended_file_is_offered_its_earlier_source` in the browser, and `known_issue_long_separate_list_at_the_same_path_counts_as_an_extension`, which is expected to fail.

**Cost.** One question for an undated file that was extended, and is short, moved or uploaded. A script that imports such a growing file needs `--skip-equal-rows`.
