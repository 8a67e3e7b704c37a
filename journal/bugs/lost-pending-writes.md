# Destroyed pending writes were reported as saved

**Found by** the page tester, a model.

**Symptom.** A paused peer imported 3 rows, and a byte of each was flipped on disk. The page then said "3 records saved" and "every write is saved".
The problem promised to fetch them again, and was gone after a restart.

**Cause.** A damaged record left the outbox without a trace, and the import log and the page took an empty outbox for a save.

**Fix.**
- The store keeps the IDs that damage takes from the outbox, in its snapshot. Their write result is `lost`.
- Damage after the latest snapshot, while the peer is stopped, destroys the ID too. So the peer stores its number of writes before it answers `pending`,
  and the next start compares it. Storing the IDs instead would rewrite megabytes per request during an offline import.
- The status counts both kinds in `lost_write_count`, with a problem that lasts until the records return or the user dismisses it. A repeated row can get a new ID, so no rule could end it.
- A pending import becomes unfinished at any loss, because the log does not know which import a record belongs to. Repeating it publishes what is missing.

A crash within 5 s of a late save, followed by other damage, could report that save as lost, until [a later fix](destroyed-saves-counted-as-lost.md).

**Tests.** `destroyed_pending_writes_are_reported_until_they_are_dismissed`, `pending_import_is_unfinished_only_after_a_loss_since_its_publication`, and `test_lost_writes.py` in both browsers.

**Cost.** One state file write before a `pending` result, shared by concurrent requests; none for a saved one. The snapshot has version 3.
