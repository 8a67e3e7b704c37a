# A second computer published the rows that were withheld at the end of a file

**Found by** a tester of the import, a model. It was a known issue.

**Symptom.** After `lumen key import`, the first import of a file that had been saved again published the last rows, which the first computer had skipped. It asked only about rows above the last published one.

**Cause.** Rows at the end counted as appended unless the file was older than its records. Nothing in the network tells the two apart.

**Fix.** The first import of a dataset asks about all new rows if some rows were published by an import that the peer's history lacks. `--skip-lines` or `--last-line` is an answer, as before.
At first, a key with unknown withdrawals then got two questions about the same rows, which the reproductions of earlier bugs showed. One question now names both causes.

**Test.** `second_computer_asks_once_about_the_last_rows_of_an_edited_file`. Three tests that appended a row on a second computer now pass `--forget withheld-rows`.

**Cost.** One question for each extended file on a new computer. An upgraded peer has the history and the log of its imports, so it asks no more than before.

**Open: a refuted stamp is kept.** The last tester, a model, showed on real processes that a plain import publishes another computer's row again right after a `--replace` had found it. `create_plan` keeps the stamp so that offline imports go on. No fix was tried, and it has no test.
