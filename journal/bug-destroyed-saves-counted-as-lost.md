# Destroyed saves were counted as lost pending writes

**Found by** the second operator tester, a model.

**Symptom.** After a kill, one page with saved records and their receipts was zeroed. The status reported 10 intact pending writes as lost. The author also had no result for the damaged saves, and did not fetch those outside its slice.

**Cause.** A start attributed any decrease in the number of own records to pending writes. Until the next snapshot, a save's ID exists only in its record and its receipt, which can share a page.

**Fix.** Only a decrease in the number of unsaved writes counts. `pending.ids` identifies the losses that later writes could hide, and a start without `writes.state` adds the outbox to it.

**Open.** The author still forgets such a save, which stays readable in the network. A listing by author would not find records that a client signed with another key, and would take another
machine's records with the same key for this peer's. The remaining option, not built, is a second durable copy of the ID of every save. A write that was saved in the 5 s before a kill can still count as lost if the next start finds damage.

**Tests.** `destroyed_save_is_not_counted_as_a_lost_pending_write`, and `known_issue_save_that_is_destroyed_with_its_receipt_before_a_snapshot_is_forgotten`.

**Cost.** 32 B per pending write at the first start after an upgrade.
