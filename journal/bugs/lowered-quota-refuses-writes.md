# Own writes failed after the quota was lowered

**Found by** the tester of the [seventh check](../seventh-check.md), a model.

**Symptom.** After a restart with a quota below the store's size, the peer refused its own writes until handoff and compaction had finished.

**Cause.** Replicas leave room for own records only when they are appended. Those from a higher quota had left none.

**Fix.** A store that opens above its quota lets own records take the author's share and the headroom, at most 32 MiB, until it has that much room again.
The own records must fit the quota by themselves, so restarts cannot grow the store without limit.

**Test.** `own_records_are_stored_while_replicas_exceed_a_lowered_quota`.

**Cost.** A directory that already exceeds its quota can grow by that allowance at each start. A quota less than 1/16 above the store's size gives [a smaller one](quota-above-store-size-refuses-writes.md).
