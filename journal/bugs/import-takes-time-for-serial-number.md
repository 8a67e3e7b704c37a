# A time as a key passed for a serial number

**Found by** the import tester, a model, on real processes. The [second fix for unique keys](import-ignores-unique-keys.md) caused it.

**Symptom.** With a key such as `1746079200` or `202505010600`, the file of an unrelated logger was stopped, and a private row that was never published was called public.

**Cause.** Any 7 digits counted as a serial number, apart from a date of 8.

**Fix.** A valid date with a time is no serial number, and a column that is named for a time has none. The value cannot decide for Unix seconds, because the IDs of GBIF have the same range.

**Test.** `time_as_a_key_identifies_no_row_of_another_file`.

**Cost.** Unix times under a name such as `t` still cause the question: `known_issue_unix_time_is_taken_for_a_serial_number`.

The rule about column names was [deleted later](import-key-under-time-name-leaks.md).
