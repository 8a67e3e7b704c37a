# A private row that another file or source had published counted as dropped

**Found by** the last tester, a model, at 60e6799f. 46f1603d has it too; it was fixed in between, and 6df46f5f undid that.

**Symptom.** One file publishes a row with `sensitive=no`. Another file or source has the same row with `yes`, or an edit of it with the same serial number. Its import said "Dropped: 1 private row", while the record stayed public.

**Cause.** The import knew two outcomes, "dropped" and "already public", and guessed between them. A Unix time looks like a serial number, and two days' lists can have an equal row, so each guess was wrong in one direction; 6df46f5f changed the direction.
`is_dropped_row_record` also compared a digest without the flag column with one of all columns.

**Fix.** There is a third outcome. If any record of the author has the row's other cells or its long key, and nothing proves that it is the same observation, a note names the record and says that the row may be public. It neither asks nor withdraws.
That deletes the rule that half of the rows must equal another source's.

**Cost.** An import with private rows reads all own records, because no cached digest omits the flag; that time was not measured. The note recurs while such a record exists.

**What remains.** With other values and a short key or none, a record is no different from another observation. A note for each equal row number would appear for nearly every private row.

**Tests.** `private_row_that_another_file_or_source_has_published_is_dropped_only_after_its_withdrawal`, `public_row_whose_flag_changes_in_another_file_is_not_reported_as_dropped` and `edited_private_row_with_a_public_serial_number_is_not_reported_as_dropped`.

**Open.** The import tester, a model, found that a row also counts as dropped if another file has published it with a column more or less, because the digest covers all cells: `known_issue_private_row_that_is_public_with_another_column_is_reported_as_dropped`.
