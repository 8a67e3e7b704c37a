# Some impossible dates still make pyogrio refuse a GeoJSON file

**Found by** the import tester, a model, with pyogrio. **Open.**

**Symptom.** pyogrio refuses a file with `2024-02-30 10:00 UTC` or `2024-02-30T10:00:00,5`. And a record's own timestamp with 59.9995 s or more is quoted, which makes that column text: 1 record in 120,000 (arithmetic).

**Cause.** `is_impossible_date` passes any text with a comma or a letter other than `T` and `Z`, and it treats the timestamp like a payload's field. No fix was tried.

**Test.** `known_issue_impossible_date_with_a_zone_name_is_not_quoted`.
