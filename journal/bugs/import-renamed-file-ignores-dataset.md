# `--skip-equal-rows` ignored what the earlier dataset knew

**Found by** the import tester and the withdrawal tester, both models.

**Symptom.** A renamed export reported a public row as dropped, published a key twice, and published the rows after the earlier `--last-line`.

**Cause.** Every unequal record of another dataset was skipped, and the rows after `--last-line` were never hashed.

**Fix.** A file that shares rows with a dataset is compared with its keys, records and withheld rows, which only causes questions and notes. The readers hash the observations after the last line.

**Tests.** `renamed_file_is_compared_with_the_keys_and_records_of_the_dataset_that_it_copies`, `another_last_line_publishes_further_rows_of_an_unchanged_file`.

**Cost.** `--last-line` reads JSON Lines and archives to their end, and stores 56 B for each later row.
