# A lost log file or tail was not reported

**Found by** the storage tester, a model, and a review of the documented caveats.

**Symptom.** After a log file newer than the snapshot was emptied or removed, 275 acknowledged records were gone with no problem in the status. So were the records of
a vanished tail, or of a damaged last commit. A crash after a snapshot also erased any finding of damage.

**Cause.** Nothing but the snapshot recorded how long the log had been, and findings were only in memory.

**Fix.** After each commit, the store overwrites `log.end` with the newest position, the total length of all log files, and whether a finding awaits acknowledgement.
Recovery reports damage on the whole ring if the valid bytes fall short by one record or more, or if the flag is set. The file is synced before a log file is removed,
and when the flag changes, which precedes any snapshot that would hide the damage. The peer acknowledges a finding once `slice.state` records its consequences.

An fsync of `log.end` per commit would double the latency of a write. Without it, the value is a lower bound, so it causes no false report. A loss goes unreported if
the same power loss drops the update of `log.end`, or if the whole directory is replaced by an older image.

**Tests.** `store/log_loss.rs` truncates every file to every length, and crashes at every step after a finding. The existing crash tests assert that no damage is reported falsely.

**Cost.** One write of 54 B per commit, and one fsync per compaction. A crash within about 2 s of a finding makes the next start treat the whole ring as damaged.
So can a compaction by 0.2.0, which does not update the file.
