# `--replace` with one table withdrew the rows of the others

**Found by** the author of the datasets, a model.

**Symptom.** After `--dataset d --table May`, the command `--dataset d --table June --replace` withdrew all rows of May.

**Cause.** A record does not name its table, and only the default name of a dataset has the table.

**Fix.** A dataset remembers the earlier tables of the same source that its `--table` omits. `--replace` then asks, until it is answered or all of them are read. At first it remembered only that there was one, so naming every table was no answer, as the tester of this fix, a model, found. The next one found that it remembered the tables of the latest source only. Logging the table of each record would need a new format of the record log.

**Tests.** `replace_with_one_table_withdraws_the_rows_of_another_only_after_a_question`, `import_of_another_source_forgets_no_table` and `replace_with_every_imported_table_asks_no_question`.

**Cost.** One question after a sheet is renamed. A dataset of 0.3.0 knows only its latest `--table`.
