# Equal rows of a separate file were skipped as published (partly open)

**Found by** the page tester, a model, and a review of the documented limits.

**Symptom.** A later list that contained an earlier one lost those observations without a question, if the rows had a time of day or were over 100.
An extended file that had been published with `--source` lost a row that equaled one of another file.

**Cause.** A time counted as a date, length counted as identity, and `--similar-rows skip` always implied `--skip-equal-rows`.

**Fix.** Only a date counts as one. An undated file under another path causes the question whenever it has new rows. If similar rows have a source,
the question offers it, and skipping them does not answer the question about equal rows.

**Open.** A separate list at the same path that contains the whole earlier one counts as its extension: both have the same bytes and path, and a question
would stop every script that imports a growing file. Nor can one import skip some equal rows and publish others.

**Tests.** `undated_file_that_contains_another_one_causes_a_question`, `test_extended_file_is_offered_its_earlier_source` in the browser, and
`known_issue_separate_list_at_the_same_path_counts_as_an_extension`, which is expected to fail.

**Cost.** One question for an undated file that was extended and either moved or uploaded.
