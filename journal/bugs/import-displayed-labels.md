# A workbook and its CSV with displayed labels are both published (open)

**Found by** the last clients tester, a model, on real peers.

**Symptom.** LibreOffice's CSV has `pH 7.2`, `n=7`, `-` for 0, `5%` for 5, `4.1234°W`, or a time without its date or days. Each gave 16 records for 8 rows, without a question.

**Cause.** The workbook publishes the value, and the comparison has no such reading of the display.

**Tried and undone.** An ambiguous numeric reading of a label with a number recognized `pH 7.2` and `n=7`. But numbers exclude no record from the comparison, so texts such as `Plot 12` no longer did, and `small_file_is_compared_without_reading_unrelated_records` failed. The other displays were not tried.

**Test.** `known_issue_time_that_is_displayed_without_its_date_is_new` is expected to fail.
