# Row numbers of unrelated files were taken for one observation

**Found by** the second import tester, a model, on real processes.

**Symptom.** One URL among the keys 1, 2 and 4, or keys such as `2025050101`, made a row count as withheld because of an unrelated file. A private row was called public, and `--replace` advised to withdraw a valid record.

**Cause.** An [earlier fix](import-judges-keys-by-first-row.md) let one identifier make all keys of a file global, gave a guessed serial number the weight of a UUID, and knew dates of only 8, 12 or 14 digits.

**Fix.** Each key has its own `KeyKind`. Only a UUID or a URI matches a record of another file by itself. A serial number is a guess, so it causes a question about a withheld row, and matches a record only if the other cells are equal too. A number that starts with a date counts only beside another serial number. Deleting serial numbers was rejected, because withheld rows of GBIF and iNaturalist would leak again.

**Test.** `row_number_beside_a_global_key_or_after_a_date_identifies_no_row_of_another_file` and `equal_serial_number_neither_withdraws_a_record_of_another_file_nor_calls_the_row_public`.

**Cost.** Two cases were as before serial numbers counted, until the fixes for [private rows](import-changed-flag-counts-as-dropped.md) and [short keys](import-short-key-leaks.md). Each key of a row or record is classified; that time was not measured.
