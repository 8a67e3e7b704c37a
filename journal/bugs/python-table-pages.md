# Python's table differed from the Parquet export

Found by the clients tester, a model, with real processes. The differing types were a known issue.

**Symptom.** With the fields `record_id` and `record_id_`, 86 of 200 cells were in the wrong column. A page with only `NA` or `1,250` made a numeric column text.

**Cause.** Names were made unique, and types inferred, for each page alone.

**Fix.** The metadata `lumen.fields` gives each column's field name and a type hint. The client joins by field name, and makes the names unique afterward.

**Test.** `test_joined_pages_equal_the_parquet_export`.

**Cost.** About 30 bytes per column and page, by arithmetic. Through a peer of 0.2.0, which sends no such metadata, both faults remain.
