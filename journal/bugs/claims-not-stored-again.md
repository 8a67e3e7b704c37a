# A failed write of the claims was not repeated

**Found by** the operator tester, a model, by reading.

**Cause.** `slice.state` was written only after a change, at most once a second. After a failed write, or a shutdown within that second, it named an earlier holder set.

**Fix.** A failed write is repeated every 5 s, and a shutdown writes the file.

**Test.** `holder_set_is_stored_after_a_failed_write`.

**Cost.** One more durable write per shutdown.
