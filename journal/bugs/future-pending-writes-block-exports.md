# Pending writes from the future blocked every export

**Found by** the history, core and clients testers, all models.

**Symptom.** Three peers with fast clocks took writes while offline. Every export then exited with 4 until those timestamps had passed. Their own backups had the records, and could not be restored.

**Cause.** A scan included them. The reader discarded each such page with its answer, so 3 machines were silent.

**Fix.** A pending write beyond its store's timestamp limit is no candidate of a scan. A limit in the reader's request would have been simpler, but a reader with a slow time would then omit saved records.
For the same reason, any other record from the future leaves the range uncovered unless the holder's time rules it out too.

**Test.** `unsaved_records_from_the_future_leave_listings_whole`.

**Cost.** About 10 B per page. A backup lacks such a write until its time has come. One holder of release 0.2.0 with such a write leaves its range uncovered, because it does not send its time.
