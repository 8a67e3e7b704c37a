# Saves counted as `lost` if a lookup found their receipt damaged first

**Found by** the storage tester, a model, on real processes. It is a gap in [an earlier fix](destroyed-saves-counted-as-lost.md), and no regression.

**How it showed.** An author saved 20 records and stopped cleanly, and the last 4 KiB of its log were zeroed. After the start, 7 to 9 saves were `lost` and the others `pending`, in 5 of 5 runs.
That lasts while the holders are unreachable, and under 6 s otherwise. It does not happen with an intact receipt, or if a scrub runs first.

**Cause**, from the source. A lookup that finds the receipt damaged moves its indexed records to the outbox, and drops `saved_at`. `discard_records` then treats the damaged ones as pending.

**Fix.** Such a record keeps its save time, also in the snapshot, until it is saved again or resubmitted. So does one whose receipt replay misses, and one that is fetched again.
The second test exposed a relative: replay could find the record missing before it reached the resubmission's revocation, which now ends that save time too.

**Tests.** `saves_are_not_lost_if_a_lookup_finds_their_receipt_damaged_first` and `save_with_a_damaged_receipt_is_lost_to_later_damage_only_if_it_was_resubmitted`.
On real processes, the 9 `lost` writes of the case above are `saved`. The 11 intact ones are `pending` until they are saved again.

**Cost** (arithmetic). 24 B in memory and in the snapshot per such record.

**Open.** If the snapshot is deleted too, no byte on the disk depends on the ID: `known_issue_save_is_unknown_if_its_record_receipt_and_snapshot_are_destroyed`. The record stays in the network.
Two changes were considered and not tried. Keeping every ID in `pending.ids` only moves the limit to a fourth copy. The count in `log.end` could turn the 404 into 500, but for every unknown ID and without an end.
