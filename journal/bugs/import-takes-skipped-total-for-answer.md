# On a second computer, a skipped total or stdin published a withheld row

**Found by** the import tester, a model, on real processes.

**Symptom.** The import asked for `--skip-lines` because of a total. With that option it published the last observation, which the first computer had skipped. From stdin it published that row at once.

**Cause.** Any `--skip-lines` or `--last-line` counted as the answer to the [question about the last rows](import-second-computer-publishes-last-rows.md), and only a file with a dataset got that question.

**Fix.** While new rows remain, only `--forget withheld-rows` answers it. Stdin gets it after `lumen key import`; asking on every computer failed two tests, for rows of `lumen put` and of release 0.1.0.
Accepting a skipped observation was rejected, because the import also demands that for an invalid date.
After an upgrade on the same computer, whose log shows that lines were omitted, a skipped valid observation is still an answer, but a total is not.

**Test.** `omitted_total_is_no_answer_for_the_last_rows_on_a_second_computer`, and for stdin `row_that_an_import_with_unknown_options_has_passed_causes_a_question`.

**Cost.** The first import of an extended file on a new computer needs `--forget withheld-rows` also beside `--skip-lines`.
