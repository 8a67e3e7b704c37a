# Open: saves count as `lost` if a lookup finds their receipt damaged first

**Found by** the storage tester, a model, on real processes. It is a gap in [an earlier fix](bug-destroyed-saves-counted-as-lost.md), and no regression.

**How it showed.** An author saved 20 records and stopped cleanly, and the last 4 KiB of its log were zeroed. After the start, 7 to 9 saves were `lost` and the others `pending`, in 5 of 5 runs.
That lasts while the holders are unreachable, and under 6 s otherwise. It does not happen with an intact receipt, or if a scrub runs first.

**Cause**, from the source. A lookup that finds the receipt damaged moves its indexed records to the outbox, and drops `saved_at`. `discard_records` then treats the damaged ones as pending.

**Proposed fix**, not tried. Keep `saved_at` for the records of a damaged receipt, so that they count as missing saves.

**Test.** `known_issue_saves_are_lost_if_a_lookup_finds_their_receipt_damaged_first`. Its control leaves the receipt intact.
