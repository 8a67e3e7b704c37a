# Saved writes were reported as lost

**Found by** the durability tester, a model.

**Symptom.** One zeroed page made 10 writes `lost` that 4 other peers held.

**Cause.** The page held the records and their receipts. The store discarded the receipts first, which made the records pending, and then counted those as lost.

**Fix.** Records are discarded first. A missing record whose receipt is damaged keeps its save time, and is `saved` with an empty list of replicas. When it returns, it is saved again.

**Test.** `save_that_is_damaged_with_its_receipt_stays_saved`.

**Cost** (arithmetic). 8 bytes of snapshot per missing record without a receipt.
