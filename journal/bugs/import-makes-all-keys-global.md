# Row numbers of unrelated files were taken for one observation

**Found by** the second import tester, a model, on real processes.

**Symptom.** One URL among the keys 1, 2 and 4, or keys such as `2025050101`, made a row count as withheld because of an unrelated file. A private row was called public, and `--replace` advised to withdraw a valid record.

**Cause.** An [earlier fix](import-judges-keys-by-first-row.md) let one identifier make all keys of a file global, gave a guessed serial number the weight of a UUID, and knew dates of only 8, 12 or 14 digits.

**Fix.** Each key has its own `KeyKind`. Only a UUID or a URI matches a record of another file by itself. A serial number is a guess, so it causes a question about a withheld row, and matches a record only if the other cells are equal too. A number that starts with a date counts only beside another serial number. Deleting serial numbers was rejected, because withheld rows of GBIF and iNaturalist would leak again.

**Test.** `row_number_beside_a_global_key_or_after_a_date_identifies_no_row_of_another_file` and `equal_serial_number_causes_no_advice_to_withdraw_a_record_of_another_file`.

**Cost.** Two cases are as before serial numbers counted: `known_issue_edited_private_row_with_a_public_serial_number_is_reported_as_dropped` and `known_issue_serial_numbers_that_all_start_with_a_date_identify_no_withheld_row`. Each key of a row or record is classified; that time was not measured.
