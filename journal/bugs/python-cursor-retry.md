# A failed Python listing kept its cursor locked

**Found by** the second clients tester, a model, with real processes.

**Symptom.** After one `connection_failed`, every retry with a new `Cursor` failed with "another export or unsaved Cursor is using it".

**Cause.** The [lock](python-cursor-lock.md) lasts until the object is deleted, and the traceback of the exception keeps it alive.

**Fix.** A listing that raises releases the lock, and keeps the received IDs for `save`.

**Test.** `test_failed_listing_releases_its_cursor`.

**Cost.** A job that starts between the error and `save` receives those records too.
