# A first table of two columns was ignored as a title (partly open)

**Found by** the last clients tester, a model, on real peers.

**Symptom.** 40 of 70 rows were published, with exit code 0.

**Cause.** Two columns without known names looked like metadata, however many rows they had.

**Fix.** 10 rows with a number cause the question about the header.

**Open.** Asking for fewer would stop files with metadata such as `Wind,3`. `known_issue_short_table_of_two_columns_counts_as_a_title` is expected to fail.

**Test.** `long_table_of_two_columns_is_no_title`.

**Cost.** A file with 10 consecutive numeric parameters above its header needs `--header-line`.
