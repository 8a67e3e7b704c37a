# A file without an equal row ignored its UUID keys

**Found by** the importer tester, a model.

**Symptom.** A new download with one more column published a withdrawn dataset again. The next month's file published a private row, or called a public one dropped.

**Cause.** Keys of other datasets counted only beside an equal row, because row numbers recur in unrelated files.

**Fix.** If the first key of a file is a UUID or a URI, its keys are compared with all withheld rows, and those of its private rows with all records of its source.

**Tests.** `globally_unique_key_identifies_a_row_in_any_file`.

**Cost.** Such a file with private rows reads all own records. Keys such as `A-17` still count only beside an equal row. A UUID that names a station recurs in each day's file, and causes needless questions; the tester of this fix, a model, found that (`known_issue_station_uuid_as_a_key_is_taken_for_one_observation`).
