# A file without an equal row ignored its UUID keys

**Found by** the importer tester, a model.

**Symptom.** A new download with one more column published a withdrawn dataset again. The next month's file published a private row, or called a public one dropped.

**Cause.** Keys of other datasets counted only beside an equal row, because row numbers recur in unrelated files.

**Fix.** If the first key of a file is a UUID or a URI, its keys are compared with all withheld rows, and those of its private rows with all records of its source.

**Second fix.** The tester of this fix, a model, found two gaps. The IDs of GBIF, iNaturalist and eBird are plain numbers, so a serial number of 7 digits or more now counts too; leading zeros and a compact date do not.
And the UUID of a station recurs in each day's file, so the station's later rows were called private. A key now does not count if each of its columns names only something with many observations, as `trapID` does and `trapRecordID` does not.
Judging that by the data failed: the same keys with other values are also what a new download with one more column has. `site` is not among those names, because a list of nests has one row for each, and a question is cheaper than a leak.

**Tests.** `globally_unique_key_identifies_a_row_in_any_file`, `station_uuid_as_a_key_identifies_no_observation_of_another_file`, and `key_that_unrelated_files_share_identifies_no_row_of_another_file` against needless questions.

**Cost.** Such a file with private rows reads all own records. Keys such as `A-17` still count only beside an equal row. A UUID that names a site or a plot still causes needless questions.
