# `--replace` with one table withdrew the rows of the others

**Found by** the author of the datasets, a model.

**Symptom.** After `--dataset d --table May`, the command `--dataset d --table June --replace` withdrew all rows of May.

**Cause.** A record does not name its table, and only the default name of a dataset has the table.

**Fix.** A dataset remembers that its `--table` has omitted an earlier table of the same source. `--replace` then asks, until it is answered or all tables are read. Logging the table of each record would need a new format of the record log.

**Tests.** `replace_with_one_table_withdraws_the_rows_of_another_only_after_a_question`.

**Cost.** One question after a sheet is renamed. A dataset of 0.3.0 knows only its latest `--table`.
