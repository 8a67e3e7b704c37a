# Records that became readable after a recovery were omitted

**Found by** the storage tester, a model, with real processes.

**Symptom.** The only surviving holder had 8 KiB unreadable during `lumen recover`. After the error had ended, every peer was `complete`, and exports had 168 of 200 records.

**Cause.** Only a start required a spread.

**Fix.** The store counts restored records. After a maintenance call that raised the count, the peer requires a spread in the ranges that have had a recovery. A spread during which the count rose does not count.

**Cost.** One more catch-up in those ranges, which was not measured.

**What remains.** The recovery does not wait for the unreadable records, so they are denied until the spread. The holder also stays `complete` until that maintenance call ends. This has no expected-failure test.

**Test.** `records_that_become_readable_after_a_recovery_are_spread`.
