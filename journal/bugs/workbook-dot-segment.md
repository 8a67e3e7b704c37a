# A workbook with `./` in the path of a sheet was refused

**Found by** the import tester, a model.

**Symptom.** With `Target="./worksheets/sheet1.xml"`, the import exited with 1 and published nothing.

**Cause.** calamine appends the target to `xl/` without resolving dot segments.

**Fix.** The importer's own scan resolves them. The cell reader gets a temporary copy of such an archive, which also has each entry under its unresolved path.

**Test.** `sheet_path_may_have_a_dot_segment`.

**Cost.** Up to twice the size of such a workbook in `TMPDIR`.
