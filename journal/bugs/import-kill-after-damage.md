# A kill just after finding damage could repeat a row

**Found by** a [review of the caveats](../caveat-review.md), by reading the code.

**Symptom.** A later import would publish the row of a damaged pending record again, although another peer had received it.

**Cause.** Only the import stamp preserved the finding, and the peer invalidates it every 10 s.

**Fix.** No further change. The peer counts such a record as a lost write after a restart too, and [that count causes a search](import-stamp-survives-restore.md).
On real processes, imports searched after 1, 130 and 400 bytes were zeroed, a scrub found them, and the peer was killed at once.

**Test.** `damaged_pending_record_requires_a_search_after_a_kill`.
