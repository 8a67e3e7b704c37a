# A backup that was copied over its directory counted as intact

**Found by** the tester of the old-image fixes, a model, on real processes. A holder was backed up, saved records with 2 others, and started another log file. It was restored with
`cp -a backup/. directory` and returned without those 2. The range became `complete` and the records were `not_found`, although 2 reachable holders had seen the longer log.

**Cause.** A log extent used the end of the newest log file. The copy truncates an earlier file and leaves the newest one, so that end did not fall.

**Fix.** The end of the log is that of the file that `log.end` names, which the backup replaces. The store keeps the value from recovery, so that no commit precedes the start of the extent.
Such a restore thus counts like a replaced directory.

| Other option | Why not |
|---|---|
| Report a file after the one that `log.end` names as damage | A crash during the first commit of a file leaves one too. A network whose holders were all restored would need `lumen recover`. |
| Use the length in `log.end` too | It is not synced after receipts or tombstones, so a power loss would make an intact store count as reverted. |

**Tests.** `backup_that_is_copied_over_later_log_files_is_exposed` in the simulator, and `store/log_end.rs`, which also injects crashes and failed fsyncs around a rotation.

**Cost** (from reading). No I/O, traffic or format change. An intact store can count as reverted after two faults in a row: a kill or a failed fsync leaves the first `log.end` of a new file only in the page cache,
the next process reads it, and a power loss drops it before another record is stored. That delays `complete`, and gives no wrong answer.

**What remains.** A commit, as by compaction, and [another restart](restart-hides-an-old-image.md) before the first check still hide the restore.
