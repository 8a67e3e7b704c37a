# `lumen put` could hide a stored record

**Found by** the client tester, a model, by reading.

**Symptom.** Ctrl-C printed neither ID nor timestamp, so a repetition made a second record. After a refusal for overload and then a lost connection, it said "not stored".

**Cause.** It had no signal handler, and a lost connection always fell back to the first request's outcome.

**Fix.** An interruption is treated like a lost connection. Both fall back only to a first outcome that shows the record as stored, which gives the ID and exit code 4. Otherwise the error names the `--timestamp` for a repetition.

**Test.** `interrupted_put_identifies_its_record` and `put_that_loses_its_connection_after_an_overload_may_be_stored`.

**Cost.** None.
