# A second computer published the dropped coordinates

**Found by** the tester of leads, a model.

**Symptom.** The unchanged file, imported without options after `lumen key import`, was published again with its coordinates.

**Cause.** Only whole rows were compared, and only the first computer knew the dropped columns.

**Fix.** A first import also compares its new rows, on their columns, with the unlogged records that have a proper subset of its columns. Three matches, or as many as are possible, cause the question about columns.

**Tests.** `second_computer_asks_about_the_columns_that_the_published_rows_lack`.

**Cost.** One more hash of each new row for each such set of columns, at most 16.
