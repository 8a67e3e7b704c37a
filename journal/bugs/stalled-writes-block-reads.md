# Stalled writes took every disk thread

**Found by** the storage tester, a model.

**Symptom.** On a frozen file system, 100 writes within 3 s made local reads hang until the thaw.

**Cause.** The number of writes was limited only after 5 s of stall. By then they held all threads.

**Fix.** At most 64 writes occupy a thread at any time, and the pool has that many threads more. A lower limit within the old pool would have shrunk the groups that share an fsync.

**Test.** `stalled_writes_leave_a_thread_for_other_disk_jobs` checks the size of the pool, and `writes_beyond_the_limit_wait_without_a_disk_job` the limit.

**Cost.** Up to 64 more threads, which start on demand.
