# One future-dated record made a backup unrestorable

**Found by** the clients tester, a model.

**Symptom.** A paused peer took a write while its clock was a year fast. A later backup through that peer included it, and `import` restored none of the 100 saved records.

**Cause.** Validation refused the whole file for one timestamp, and no option omits a record of a backup.

**Fix.** The restore omits such records, publishes the others, and then exits with 1 and their count. Exit code 0 would hide an omission of saved records when the restoring peer's own time is wrong.

**Test.** `future_record_does_not_prevent_the_restore_of_the_others`.

**Cost.** Such an import is unfinished until the user dismisses it.
