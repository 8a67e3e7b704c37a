# A UUID in a column that is named for a time identified no row

**Found by** the second import tester, a model, on real processes.

**Symptom.** With `--key date_time_ref`, another file published a private row.

**Cause.** The [fix for Unix times](import-takes-time-for-serial-number.md) ignored every key column with a word for time in its name.

**Fix.** That word list is deleted, because its wrong guess is a leak.

**Test.** `key_in_a_column_that_is_named_for_a_time_identifies_a_withheld_row`. `time_as_a_key_identifies_no_row_of_another_file` lost its two cases of Unix times.

**Cost.** A Unix time that equals the key of another file's withheld row causes a question: `known_issue_unix_time_is_taken_for_a_serial_number`. It no longer makes a private row count as public.
