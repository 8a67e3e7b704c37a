# A holder that shut down during an export made later exports incomplete

**Found by** the second absence tester, a model, with real processes.

**Symptom.** Every export of that reader exited with 4 for 10 minutes, although the holder had no record that the others lacked.

**Cause.** The reader [kept every unresolved mismatch](proof-omits-known-holders.md) for that long, also that of a holder which was catching up.

**Fix.** Later listings require the holder only if its set was not smaller, which proves a further record, and only for 90 s, which covers an export's retries.

**Test.** `departed_holder_that_lacked_records_leaves_no_range_uncovered`.

**Cost.** A holder that departs with a record in flight still leaves its range uncovered for 90 s. One with a smaller set and a further record counts as silent if it fails before the retry.
