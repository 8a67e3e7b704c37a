# An older copy, a new source or a restore ended the question about withheld rows

**Found by** the second import tester and the operator tester, both models, on real processes.

**Symptom.** On a second computer, an import without new rows was followed by one that published the withheld last row. A new `--source` published it too, and so did a data directory that was restored from before the import that withheld it.

**Cause.** Only the first import of a dataset asked, and only about its new rows. Another source has no equal records.

**First attempt.** The dataset stored that the question was still due, and its first import with new rows asked about all of them. That called corrections of published rows withheld, so it was undone.

**Fix.** The question becomes due whenever a dataset adopts records of an import that the peer does not know, or starts as a copy of such records or of a dataset with a due question.
It stays due until an import has a new row that neither corrects nor copies a record. It is asked last, so the answer `--replace` can first show that rows are corrections.

**Cost.** On a second computer, the first appended row of each dataset asks once, also if the unedited file was imported before. Two computers that take turns with one file ask whenever an import has both the other's rows and new ones.

**Tests.** `older_copy_does_not_end_the_question_about_last_rows_on_a_second_computer`, `new_source_asks_about_a_withheld_row_on_a_second_computer`, `stdin_with_a_new_source_asks_once_about_a_withheld_row_on_a_second_computer` and `restored_data_directory_asks_about_the_last_rows_of_a_later_import`.

**Open.** Stdin stores no answer, so with the newest row first it asks at every import: `known_issue_stdin_with_the_newest_row_first_always_asks_on_a_second_computer`.

**A file that has grown at the top,** found by the import tester, a model, on real processes. With more new rows above the published ones than published ones, it counted as another file, and its skipped row was published without a question.
It now also counts as a version if it has every unlogged record with its columns: `file_that_has_grown_at_the_top_asks_about_withheld_rows_on_a_second_computer`. Beside another file with those columns, it stays open: `known_issue_file_that_has_grown_at_the_top_publishes_a_withheld_row_beside_another_file`.

**Three more leaks are open,** from the same tester. No fix was tried.

| Case | Cause | Test |
|---|---|---|
| Another source, after the file has doubled | A copy needs over half of the file's rows | `known_issue_doubled_file_with_a_new_source_publishes_a_withheld_row` |
| The withheld row takes the position of a similar one | A guessed successor is exempt from the question | `known_issue_withheld_row_that_looks_like_a_correction_is_published` |
| An older copy, and then new rows at the top | One unlogged row silences the question that is due | None. It was not repeated after the fix above, which may cover it. |
