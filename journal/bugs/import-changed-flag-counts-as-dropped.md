# A public row whose flag changes in another file counts as dropped

**Open.** **Found by** the last tester, a model, at 60e6799f. 46f1603d has it too; it was fixed in between, and 6df46f5f undid that.

**Symptom.** One file publishes a row with a serial number as its key and `sensitive=no`. Another has the same row with `yes`. Its import says "Dropped: 1 private row" and exits with 0, while the record stays public.
With a blank flag in the first file, or a URI as the key, the import says that the row is already public. Under another `--source` it never does.

**Cause,** by reading. `is_dropped_row_record` compares the dropped row's digest, which omits the flag column, with the record's digest of all columns.

**Test.** `known_issue_public_row_whose_flag_changes_in_another_file_is_reported_as_dropped`. The case of another source has none.
