# A refused export advanced its cursor

**Found by** the import tester, a model, on real processes.

**Symptom.** An export was killed after its output had appeared, and its repetition failed because that file existed. After the file was deleted, the next run exported none of its records.

**Cause.** Opening the cursor commits an interrupted update whose output exists, and preceded the check of the output's path.

**Fix.** The path is checked first.

**Test.** `cursor_reports_the_withdrawals_of_a_run_that_failed_after_its_output`.
