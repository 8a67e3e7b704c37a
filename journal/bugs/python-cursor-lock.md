# Overlapping Python jobs repeated records

Found by the clients tester, a model, with real processes.

**Symptom.** Two jobs with one cursor, or a job beside `lumen export`, each returned all 20,000 records.

**Cause.** Only `save` took the lock of the cursor.

**Fix.** A listing takes the lock and holds it until `save`, `close` or the deletion of the object. A record still counts as received only when the caller requests the next one, so the last record before a `break` is repeated. The iterator cannot tell whether that record was stored, and counting it earlier could omit it.

**Test.** `test_cursor_is_locked_from_the_listing_until_it_is_saved_or_closed`.

**Cost.** A program that keeps an unsaved `Cursor` must close it before it uses another for the same file.
