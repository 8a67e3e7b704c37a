# A batch that got 507 was published in part

**Found by** the storage tester by reading, and shown by a second model on a nearly full tmpfs.

**Symptom.** A batch of 3,000 records got one `disk_full` error, and 1,372 of them became `saved` and public.

**Cause.** The writer commits one log file at a time, and the group commit gave a later file's error to every request, also to a single write that was wholly committed.

**Fix.** After a lack of space, exactly the indexed records are stored, so the ingest path takes each record's result from the index. A request that added nothing gets 507. Any other has write results, in which the rest is `refused` with `disk_full`.
A holder acknowledges the stored part in the same way. If the writer cannot truncate the failed batch, a replay could still find it, so that error is `storage_error`.

A request could instead be made atomic by keeping it in one file. But a batch has up to 16 MiB, and compaction needs a file to be a small part of the quota.

**Cost.** One look-up in the index per written record. A client can now get `disk_full` as a record's code.

**Test.** `batch_that_fills_the_disk_reports_exactly_its_stored_records`.
