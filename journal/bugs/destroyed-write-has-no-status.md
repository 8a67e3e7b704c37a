# A pending write that was destroyed before a snapshot counted as never taken

**Found by** the model that fixed [the report of destroyed writes](lost-pending-writes.md), as a limit of that fix.

**Symptom.** A peer with a pending write was killed, and the record was damaged. The status counted a lost write, but its ID had no result instead of `lost`.

**Cause.** Until the next snapshot, the damaged frame was the only copy of the ID.

**Fix.** Before the peer answers `pending`, it appends the ID to `pending.ids`, and a start marks each listed ID that the log lacks as lost. Appending avoids
the rewrite per request that had ruled out a state file. Entries are removed once over an eighth of them are saved or in a snapshot. Until then, a write that
was saved late and then lost both its record and its receipt is reported as `lost`, until the peer fetches it again.

**Test.** `destroyed_pending_writes_are_reported_until_they_are_dismissed`, without a snapshot.

**Cost.** 32 B per pending write on disk and in memory, and one fsync per request with a `pending` result. A saved result costs nothing.
