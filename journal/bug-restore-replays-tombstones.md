# Later tombstones deleted the records of a restored backup

**Found by** the second operator tester, a model.

**Symptom.** Five peers were backed up, handed everything off, and were restored with `cp -a backup/. directory`. All were `complete`, and all 1,300 records of the backup were reported as absent.

**Cause.** The copy leaves the log files that the backup lacks. Replay applied their tombstones to the restored files, while the restored `slice.state` claimed the records. Any handoff writes such tombstones.

**Fix.** `log.end` durably names a file before the file takes a tombstone. Tombstones in a later file are therefore left over, and replay ignores them. The start then writes a snapshot, and compaction moves
the records past their tombstones, so that a rebuild keeps them too. A leftover snapshot is rebuilt. A backup of 0.2.0 has no `log.end`, and is recognized if the log removes the last file of its snapshot.
If that file was not compacted, the tombstones still apply, and the shortened file is reported as damage. Reporting damage in every case would end the wrong answers, but not the loss.
Syncing `log.end` only after the first commit of a file failed the crash tests: an interrupted deletion then had different results with and without the snapshot.

**Tests.** `later_tombstones_do_not_delete_*` in `store/restores.rs`.

**Cost.** At most three more fsyncs per log file, and a compaction of the affected files after such a restore (arithmetic).
