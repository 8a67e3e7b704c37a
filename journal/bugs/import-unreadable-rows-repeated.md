# An import published its unreadable pending rows again

**Found by** the tester of the durability fixes, a model.

**Symptom.** On real peers, an import was repeated while a page with 24 of its 200 pending rows was unreadable. Once the page was readable, there were 224 records.

**Cause.** No listing has such a record, but the store returns it to the outbox later. Searching the ring did not help, because no other peer has it.

**Fix.** While part of the log is unreadable and writes are missing, an import with new rows asks for `--duplicate-check`.

**Test.** Only the tester's reproduction on real peers, with injected read errors.

**Cost.** In that state, unrelated files cause the question too.
