# The backup of an incomplete export was restored as a whole one

**Found by** the operator tester, a model, on real processes.

**Symptom.** An export on a paused peer exited with 4. Its backup had 500 of 1,000 records, and was restored with exit 0 and no warning.

**Cause.** The trailer did not depend on the uncovered ranges.

**Fix.** Such a backup has the entry `lumen-incomplete`. Its import restores the records and exits with 1. For the increment of a cursor it only prints a note, because a later increment has the rest.

**Test.** `restore_of_the_backup_of_an_incomplete_export_fails`.

**Cost.** One more kind of entry in the format `backup`, which no release has yet.
