# A lost log file or tail was not reported

**Found by** the storage tester, a model, and a review of the documented caveats.

**Symptom.** After a log file newer than the snapshot was emptied or removed, 275 acknowledged records were gone with no problem in the status. So were the records of
a vanished tail, or of a damaged last commit. A crash after a snapshot also erased any finding of damage.

**Cause.** Nothing but the snapshot recorded how long the log had been, and findings were only in memory.

**Fix.** After each commit, the store overwrites `log.end` with the newest position, the total length of all log files, and whether a finding awaits acknowledgement.
Recovery reports damage on the whole ring if the valid bytes fall short by one record or more, or if the flag is set. The file is synced before a log file is removed,
and when the flag changes, which precedes any snapshot that would hide the damage. The peer acknowledges a finding once `slice.state` records its consequences.

The first version did not sync `log.end` after a commit, so a power loss followed by a truncation went unreported. That disk is byte for byte one on which the
last commit never happened, so no rule of recovery can tell them apart. The evidence needs a second durable write, and it must follow the log's fsync,
or a torn write would be reported as damage. So each commit of new records syncs the file before it is acknowledged. A loss still goes unreported if that fsync
fails too, or if the whole directory is replaced by an older image.

**Tests.** `store/log_loss.rs` truncates every file to every length, and crashes at every step after a finding. The existing crash tests assert that no damage is reported falsely.

`truncation_after_a_power_loss_is_reported` covers the fsync.

**Cost.** One write of 54 B per commit, and one fsync per compaction. A commit of new records takes two consecutive fsyncs instead of one, which up to doubles its disk latency (arithmetic). A crash within about 2 s of a finding makes the next start treat the whole ring as damaged.
So can a compaction by 0.2.0, which does not update the file.
