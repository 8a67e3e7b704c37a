# A pause before a disk stalls delays the write's error

**Open,** and caused by [the allowance for a busy processor](busy-processor-reported-as-stalled-disk.md). **Found by** the last tester, a model, at 60e6799f.

**Symptom.** After one SIGSTOP of 5 s, fsyncs block. A write with a timeout of 3 s gets its 500 after 108 s. Without the pause, and at 46f1603d, it takes 5 s (real processes).

**Cause,** by reading. `DiskMonitor::limit_stall` sleeps for 30 times the recent CPU delay, and does not wake when that delay has expired. Sleeping for at most a second at a time should fix it.

**Test.** None yet.
