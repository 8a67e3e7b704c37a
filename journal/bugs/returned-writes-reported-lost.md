# Writes that returned after a read error stayed lost

**Found by** the durability tester, a model.

**Symptom.** One page was unreadable during one start. Its 24 pending writes returned and were saved, but the status kept advising to repeat them.

**Cause.** The start counted the deficit as writes with unknown IDs, and nothing lowered that count.

**Fix.** The store counts the own records that return from a gap without having been known, and each dismisses one lost write. Vanished records that were not reported
count first, so that a returning save does not hide a destroyed write.

**Test.** `writes_that_were_unreadable_at_a_start_are_lost_only_until_they_return`.

**Cost.** One counter in the snapshot and two in `writes.state`.

**Limits.** The report stays until it is dismissed if the peer is killed before its first snapshot after that start. An import that was pending stays unfinished until it is repeated.
