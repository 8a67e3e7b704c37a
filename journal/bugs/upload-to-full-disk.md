# An upload into a full `TMPDIR` was an internal error

**Found by** the fourth clients tester, a model, as a lead.

**Symptom.** The response was 500 `storage_error`, where the manual promises 507 for a full disk.

**Cause.** Only the store's errors were classified.

**Fix.** A temporary file without space or quota is `disk_full` too.

**Test.** `full_temporary_directory_is_a_full_disk`.

**Cost.** None.
