# The page applied answers to a second table, and to another file of the same size

**Found by** the third clients tester, a model, and a review of the fix for [stale answers](page-stale-answers.md).

**Symptom.** After a change of the header line, a private row was published without the question. Continue applied its options to any file of the same name and size.

**Cause.** Only the option `table` cleared answers, and the import log had no hash of the file.

**Fix.** The header line and the last line clear them too. The log has `content_hash`, which the preview compares.

**Tests.** `test_answers_for_one_table_of_a_text_file_are_cleared_for_the_next`, `test_options_of_a_continued_import_need_its_file`.

**Cost.** An import reads its file once more. The fix first [cleared too much](page-cleared-options.md).
