# A workbook with `./` in the path of a sheet is refused (open)

**Found by.** The import tester, a model.

**Symptom.** With `Target="./worksheets/sheet1.xml"`, the import exits with 1 and publishes nothing.

**Cause.** calamine appends the target to `xl/` without resolving dot segments.

**Attempt.** The importer's own scan resolves them, and ignores the case of entry names. The cell reader still cannot find the entry, and would need a rewritten copy of the archive. Saving the workbook in a spreadsheet program avoids it.

**Test.** `known_issue_sheet_path_with_a_dot_segment_is_refused`.
