# A new `--source` reported a public row as dropped

**Found by** a tester of the import, a model. It was a known issue.

**Symptom.** A file was imported again with `--source`, after one row had got a private mark. The import said "Dropped", although the record without that source was public.

**Cause.** Private rows were compared only with the records of the import's source.

**Fix.** If more than half of the file's rows equal those of another source, its private rows are compared with that source too. The note then says that the row is public, and names `lumen withdraw`. `--replace` still withdraws no record of another source.

**Test.** `row_that_is_public_without_a_source_is_not_reported_as_dropped`. The threshold of half the rows was [deleted later](import-changed-flag-counts-as-dropped.md).
