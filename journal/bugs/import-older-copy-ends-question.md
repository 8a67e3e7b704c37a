# An older copy on a second computer ends the question about withheld rows

**Found by** the second import tester, a model, on real processes. **Open.**

**Symptom.** On a second computer, an import without new rows is followed by one that publishes the withheld last row. A new `--source` publishes it too. Stdin with the newest row first asks at every import.

**Cause.** Only the first import of a dataset asks, and only about its new rows. Another source has no equal records, and stdin stores no answer.

**Attempt.** The dataset stored that the question was still due, and its first import with new rows asked about all of them. That called corrections of published rows withheld, and failed existing tests of a second computer, so it was undone. A fix must exempt the rows that correct a record.

**Tests.** `known_issue_older_copy_ends_the_question_about_last_rows_on_a_second_computer`, `known_issue_new_source_publishes_a_withheld_row_on_a_second_computer` and `known_issue_stdin_with_the_newest_row_first_always_asks_on_a_second_computer`.
