# One bad sector at the end of the log blocked all writes

**Found by** the second operator tester, a model.

**Symptom.** With a last log page that failed reads and writes, the peer stayed `partial` and refused every write until a restart. With a page that was unreadable during replay, `leave` timed out without a remedy.

**Cause.** The writer started a new file after a failed fsync, but repeated a failed write at the same offset.

**Fix.** Any write error but a lack of space ends the file. `leave` still refuses while a part of the log with unknown content is unreadable, because it may hold the only copy of a record. Its message and the manual say how to give that part up.

**Test.** `bad_sector_at_the_end_of_the_log_does_not_block_later_writes`.

**Cost.** One log file number per write error that a successful commit follows.
