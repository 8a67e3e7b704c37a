# The repetition of a killed import omitted new rows

**Found by** the last clients tester, a model, on real peers.

**Symptom.** With `--similar-rows skip`, 200 rows that the killed attempt had planned as new were skipped, with exit code 0.

**Cause.** Similarity depends on the share of the file that is new. The rows of the killed attempt made it look like an edited file.

**Fix.** The stored keys show which rows were new to that attempt. They take part in the pairing again, and stay in the keys of the next attempt.

**Limit.** Release 0.2.0 stored no keys.

**Test.** `rows_of_an_interrupted_import_do_not_make_its_other_rows_similar`.

**Cost.** A repetition compares as many rows as the first attempt.
