# A backup copied over a data directory lost records

**Found by** the operator tester, a model.

**Symptom.** After `cp -a backup/. directory`, the start deleted 561 of 1,200 pending writes that the backup had. With a snapshot left over from another peer in that directory, it deleted all 200.

**Cause.** The copy leaves the files that the backup lacks. A later log file's `FileRemoved` deleted a restored file, although the compaction's copies had been overwritten.
A foreign snapshot was bound to the log only by file numbers and lengths, so compaction dropped every frame as unindexed.

**Fix.** Replay ignores the removal of a file that exists and still has entries, and compacts it again. A start reads the last indexed record of each file. If that is not
at its location, it scans the file, and rebuilds the index if a valid frame contradicts the snapshot. A checksum of each file's end in the snapshot would be cheaper, but
cannot tell another log from a flipped byte, and a rebuild forgets which records the damage has hit. A store ID would miss two logs that share their beginning.
Compaction also keeps an intact own record that the index lacks: a leftover snapshot still listed as damaged a record that the backup had restored.

**Tests.** `store/restores.rs`.

**Cost.** One pass over the index and one read per log file at each start.
