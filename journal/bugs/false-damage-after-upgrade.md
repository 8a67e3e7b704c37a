# An upgrade reported damage on an intact disk

**Symptom.** In 2 of 5 rolling upgrades from 0.2.0 with kills, a peer with a quota of 4 MB listed `damaged_records`. It did not in 828 restarts without an upgrade (real processes).

**Cause.** An upgrade [ignores tombstones](restore-replays-tombstones.md), in case the directory is a restored backup. If 0.2.0 was killed after a compaction and before its next snapshot, replay thus kept
records whose file was gone, and the entry that removes the file counted them as lost. A small quota means small files and frequent compactions.

A second path gave the same symptom. A kill during the upgrade left a new snapshot beside the old `slice.state`, and the next start took that for a truncated log.

**Fix.** A tombstone is ignored only while the record's file exists. A snapshot of a later version beside an old `slice.state` is rebuilt without a report of damage.

**Check** (real processes). Six peers of 0.2.0 with a quota of 4 MB handed records off to 16 new ones. Each was suspended and copied just after a compaction. The former code reported damage in 26 of
the 32 copies, and the fixed code in none.

**Test.** `upgrade_after_a_kill_takes_no_deleted_record_for_damage` fails if either fix is removed.

**Lesson.** Both paths were found by reading what only an upgrade executes. The restore fix had tests for restores, and none for a plain upgrade after a kill.
