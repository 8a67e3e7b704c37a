# A removed `lock` admitted a second peer

**Found by** the operator tester, a model.

**Symptom.** After `lock` was deleted, a second peer started in the directory and overwrote 100 of 200 pending writes.

**Cause.** The lock belonged to the removed inode.

**Fix.** The peer also locks the directory itself. The file stays locked, for 0.2.0 and for file systems that cannot lock a directory.

**Test.** `directory_stays_locked_without_its_lock_file`.

**Cost.** One descriptor.
