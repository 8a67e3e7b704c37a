# Compaction deleted the records of a restored backup

**Found by** the tester of restored images, a model.

**Symptom.** A backup was copied over its data directory. The start had all 1,000 records, and 10 s later 30% to 100% of them were gone, while the peer was `complete`. In one run, 13 records were lost on all five holders.

**Cause.** Replay [ignored the tombstones of leftover files](restore-replays-tombstones.md), but only the snapshot kept the result. If compaction chose such a file before the file of the records,
it copied the tombstones, and the commit applied them. They also took effect at a start without that snapshot, once a commit had advanced `log.end`.

**Fix.** `log.end` keeps the position after the last leftover tombstone. Replay and compaction skip all tombstones before it. Compaction also drops any tombstone that would delete an indexed record,
which covers a lost `log.end`. The scrub and the retries of unreadable ranges apply no tombstones. Compacting the oldest stale file first would have left the starts exposed.
The tombstones still apply if both `log.end` and the snapshot are destroyed before compaction has moved the records.

**Test.** `compaction_of_a_leftover_file_does_not_apply_its_tombstones`, `rebuild_applies_only_the_tombstones_after_a_restore` and `failed_fsync_after_a_restore_does_not_activate_leftover_tombstones`.

**Cost.** 24 bytes in `log.end`, and one fsync at the start after a restore (arithmetic). A rebuild can bring back replicas that were handed off before the backup, and the peer hands them off again.
