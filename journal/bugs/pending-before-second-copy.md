# A write was visible before its ID had a second copy

**Found by** a model, as a limit of [an earlier fix](abandoned-pending-write-vanishes.md).

**Symptom.** The status counted a write whose request was still waiting. After a kill and a flipped byte in the record, its status was 404, and no loss was counted (real processes).

**Cause.** Only the end of a request, a lookup or a loop of 5 s added the ID to `pending.ids`.

**Fix.** The log writer appends and syncs the IDs of new writes after the log's fsync, and before the catalog shows them. Writing them first would report a loss after every crash in between.
A failure fails the append, except on a full disk, and the next append replaces the file, so a bad sector blocks no later write. The same run now ends with `lost`.

**Test.** `loss_of_a_write_is_reported_as_soon_as_the_status_counts_it`.

**Cost** (arithmetic). A third fsync per commit with new own records, under the writer's lock, and 32 B per write until it is saved.
