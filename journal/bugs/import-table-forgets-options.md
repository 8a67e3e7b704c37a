# `--table` started a dataset without the file's dropped columns

**Found by** the import tester, a model.

**Symptom.** The offered `--table June` published the coordinates that the file's first import had dropped.

**Cause.** The table is part of the default name, and a new dataset had no options.

**Fix.** It starts with the dropped columns of the file's other datasets, and with the options of one that has the same columns. One dataset for all tables was rejected: records do not name their table, so it needs a table tag in the log and a merge of existing datasets, and unlike sheets would have to share a key and a timestamp column.

**Tests.** `further_table_of_a_file_gets_its_dropped_columns_and_its_options`.

**Cost.** The first import of such a table validates it twice.
