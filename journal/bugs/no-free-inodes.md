# A peer without free inodes stored no voters and could not start

**Found by** the storage tester, a model, on a tmpfs.

**Symptom.** The peer stayed `complete` without a problem, although it stored no history. Its next start failed.

**Cause.** A state file, `pid` and `api-address` are replaced through a temporary file, and the reserve frees only bytes.

**Fix.** A start creates 4 empty files. A replacement that fails for lack of an inode removes one, and creates it again after its rename has freed another. Writing in place would not be atomic.
New log files do not borrow, because they would use the spares up. A log that cannot start its next file counts as a failed disk, and any other failure of a state file [is reported](stalled-voters-never-replaced.md).

**Cost.** 4 inodes. Without free inodes, a peer writes no snapshot, compacts nothing and imports nothing.

**Tests.** `test_inodes.py`, `state_files_are_replaced_on_a_disk_without_free_inodes` and `lack_of_an_inode_for_the_next_log_file_is_a_disk_failure`.
