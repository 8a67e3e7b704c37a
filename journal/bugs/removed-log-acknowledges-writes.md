# Writes were acknowledged into a removed log file

**Found by** the storage tester, a model.

**Symptom.** After the newest log file of a running peer was removed, the scrub found nothing, and 100 of 100 later pending writes were gone after a clean restart.

**Cause.** The writer and the readers kept their descriptors, on which every call succeeds.

**Fix.** The writer compares the inode of its descriptor with that of the file's name. A mismatch before a commit starts a new file, and one after the fsync fails the commit.
The link count alone would miss a renamed file. Every operation by name first compares the inode of the directory, so nothing is written below a lost mount.
The scrub opens files by name.

**Tests.** `nothing_is_acknowledged_into_a_removed_file` and `absent_or_replaced_directory_fails_operations_and_loses_nothing`.

**Cost.** Four `stat` calls per commit. Pending writes that were in the removed file are lost, and reported.
