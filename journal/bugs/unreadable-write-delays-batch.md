# One unreadable pending write delayed its batch

**Found by** the storage fixer, a model, in the source.

**Symptom.** The other records of the batch stayed pending until the unreadable one left the index, 30 s later.

**Cause.** The batch was read with a call that fails as a whole.

**Fix.** The batch omits unreadable records, which stay in the outbox.

**Test.** `unreadable_pending_write_does_not_delay_the_others`.

**Cost.** None.
