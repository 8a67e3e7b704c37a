# Later tombstones deleted the records of a restored backup

**Found by** the second operator tester, a model.

**Symptom.** Five peers were backed up, handed everything off, and were restored with `cp -a backup/. directory`. All were `complete`, and all 1,300 records of the backup were reported as absent.

**Cause.** The copy leaves the log files that the backup lacks. Replay applied their tombstones to the restored files, while the restored `slice.state` claimed the records. Any handoff writes such tombstones.

**Fix.** `log.end` durably names a file before the file takes a tombstone. Tombstones in a later file are therefore left over, and replay ignores them. The start then writes a snapshot, and compaction moves
the records past their tombstones, so that a rebuild keeps them too. A leftover snapshot is rebuilt. A backup of 0.2.0 has no `log.end`, and is recognized if the log removes the last file of its snapshot.
If that file was not compacted, the tombstones still applied. Reporting damage in every case would end the wrong answers, but not the loss.
Syncing `log.end` only after the first commit of a file failed the crash tests: an interrupted deletion then had different results with and without the snapshot.

**Second fix**, by the store fixer, a model. The log cannot show such a restore: if the backup ends at a file boundary, the copy changes no log file. But the copy brings a `slice.state` of
version 3, which each deletion first replaces. With one, replay ignores the tombstones of all files but the first, and a snapshot of a later version is left over.
A relative affected backups of any release that had no snapshot yet: the leftover one lacked the deleted records, and its shortened last file passed for damage. It is rebuilt if the file
reaches the restored `log.end`. The own records of a removed snapshot stay known, because without `log.end` a truncation looks the same.

**Tests.** `later_tombstones_do_not_delete_*` and `leftover_snapshot_does_not_delete_restored_records` in `store/restores.rs`, and `backup_of_release_0_2_0_keeps_the_replicas_that_were_deleted_since`.

**Cost.** At most three more fsyncs per log file, and a compaction of the affected files after such a restore (arithmetic). A 0.2.0 peer that was killed before its upgrade
repeats the handoffs since its snapshot. A backup of 0.2.0 that shortens the log is reported as damage.

**Third fix.** A 0.2.0 backup with a full first log file and no snapshot changes no byte of the store if it is copied over a later directory of 0.2.0, so the store cannot tell it from a plain upgrade.
Every upgrade now indexes the deleted replicas of that one file again, which repeats the handoff of at most 64 MiB (arithmetic). Rebuilding the whole index would repeat all uncompacted handoffs, and would not notice a missing file.
The test is `backup_of_a_full_first_file_of_release_0_2_0_restores_its_replicas`.
