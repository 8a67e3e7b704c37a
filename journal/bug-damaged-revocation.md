# A damaged revocation restores an old receipt (open)

**Found by** the durability tester, a model, in the source.

**Symptom.** A resubmission is pending, the peer is killed before its next snapshot, and the frame that revokes the old receipt is damaged. After the start, the write is `saved` by that receipt.
The record itself is intact: the audit after the start delivers it, and a `leave` needs new confirmations of it.

**Cause.** Replay cannot tell what a gap contained.

**Considered,** but not built. Dropping every receipt before a gap would upload all own records again, and leave them pending in a full network.
A snapshot per revocation would write the whole index for each pending resubmission. A second frame would share the page of the first.

**Test.** `known_issue_damaged_revocation_restores_the_receipt`.
