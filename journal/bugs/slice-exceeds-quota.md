# A slice did not shrink to what fits

**Found by** the storage tester and the core tester, both models. The last two causes showed in the simulator.

**Symptom.** After a pause or a burst, a peer with a small quota lacked saved records of its slice for over 10 minutes, and listed no problem. After a restart, a peer filled its small disk again.

| Cause | Fix |
|---|---|
| Only a start asked the neighbors for the density. | A peer that lacks room asks every 15 s. |
| The estimate counted only stored records. Parallel work units reserved all room, and the first decline aborted them. | A decline raises the estimate to the stored bytes plus the room that did not suffice, so the slice shrinks whatever the neighbors say. |
| A range that had declined records counted as complete, so the estimate fell back. | It falls only while the reported state is `complete`. |
| The mean record size included the own records of the whole ring, and omitted escape bytes. State files were not subtracted from the quota. | The store has one mean per origin, and derives the escape bytes from the length of its log. |
| The disk's capacity was measured only once it was full. | Each restart measures it. |
| With less than 64 KiB of room, a peer ran no check, and stayed `partial` although it lacked nothing. | It skips checks only for 90 s after a decline. |
| A shorter slice has smaller chunks, and so a later start. If that start had only 4 holders, the end could not shrink either. | The end shrinks alone. |

The status lists `slice_too_large` from a decline until the slice is complete, or until 3 minutes pass without one.

**What failed.** Counting all reserved room as needed overestimates the density, because concurrent handoffs reserve room for the same records. Only disjoint work units count it.

**Tests.** The six tests of `full_network/small_quotas.rs` fail without the fixes. `handoff_frees_space_when_every_holder_is_full_and_lacks_a_record` showed the last cause.
Two tests relied on peers that kept a range of which no record fits. Their set-ups now keep those peers from withdrawing it.

**Cost.** Up to 3 short requests per 15 s while a peer lacks room. State files shorten the slice of a 1 MB quota by a few percent (arithmetic). No format changes.
