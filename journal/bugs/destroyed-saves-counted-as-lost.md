# Destroyed saves were counted as lost pending writes

**Found by** the second operator tester, a model.

**Symptom.** After a kill, one page with saved records and their receipts was zeroed. The status reported 10 intact pending writes as lost. The author also had no result for the damaged saves, and did not fetch those outside its slice.

**Cause.** A start attributed any decrease in the number of own records to pending writes. Until the next snapshot, a save's ID exists only in its record and its receipt, which can share a page.

**Fix.** Only a decrease in the number of unsaved writes counts. `pending.ids` identifies the losses that later writes could hide, and a start without `writes.state` adds the outbox to it.

**Second fix**, by the store fixer, a model. The author still forgot such a save. A listing by author would not find records that a client signed with another key, and would take another
machine's records with the same key for this peer's. So the ID of every save enters `pending.ids` before the save is reported.

**Third fix.** A write that was saved in the 5 s before a kill counted as lost if the next start found any damage, because `writes.state` still had it as unsaved, and later writes
could hide a decrease of the total. `log.end`, which each append syncs anyway, has the exact total, and no more writes count as lost than that has fallen by.
Updating `writes.state` before each receipt would have cost two more fsyncs, and could hide a loss. If `log.end` is destroyed too, the earlier, pessimistic rule applies.

**Tests.** `destroyed_save_is_not_counted_as_a_lost_pending_write`, `save_that_is_destroyed_with_its_receipt_before_a_snapshot_stays_saved` and `save_just_before_a_kill_is_not_lost_to_other_damage`.

**Cost** (arithmetic). One more fsync per batch of receipts, the fourth at the author in a save. 32 B on disk and 48 B in memory per save until the next snapshot. `log.end` gains fields.

**Fourth fix.** Without `log.end`, 3 such writes still counted as lost on real processes, and now none does. `writes.state` ends with the log position of its counts, so a start counts the later writes
that could hide a loss. Records that compaction has moved since, and missing ones, count as later, which can still overstate a loss. It costs no I/O.
The test is `save_just_before_a_kill_is_not_lost_to_damage_that_includes_the_log_end`, and `later_write_hides_no_loss_if_the_log_end_and_the_ids_are_destroyed` is its control.
