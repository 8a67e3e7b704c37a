# A damaged revocation restored an old receipt

**Found by** the durability tester, a model, in the source.

**Symptom.** A resubmission is pending, the peer is killed before its next snapshot, and the frame that revokes the old receipt is damaged. After the start, the write is `saved` by that receipt.
The record itself is intact: the audit after the start delivers it, and a `leave` needs new confirmations of it.

**Cause.** Replay cannot tell what a gap contained.

**Fix.** A revocation also appends its IDs, with the end of the log, to the file `pending.ids`. A start revokes each receipt that precedes its entry.
An entry is dropped once the write is saved or a snapshot covers it. Damage to both copies, or a failed write of the second, still restores the receipt.

**Considered,** but not built. Dropping every receipt before a gap would upload all own records again, and leave them pending in a full network.
A snapshot per revocation would write the whole index for each pending resubmission. A second frame would share the page of the first.

**Tests.** `damaged_revocation_does_not_restore_the_receipt` and `receipt_after_a_revocation_survives_a_restart`.

**Cost.** 32 B per ID, and one fsync per request that revokes a receipt.
