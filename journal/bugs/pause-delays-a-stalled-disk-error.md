# A pause before a disk stalled delayed the write's error

**Found by** a tester, a model, at 60e6799f, and caused by [the allowance for a busy processor](busy-processor-reported-as-stalled-disk.md).

**Symptom.** After one SIGSTOP of 5 s, fsyncs block. A write with a timeout of 3 s got its 500 after 108 s. Without the pause it took 5 s (real processes).

**Cause.** `DiskMonitor::limit_stall` slept for 30 times the recent CPU delay, and did not wake when that delay expired.

**Fix.** It computes the limit anew each second. The opposite mistake was there too: a pause of over 2 minutes during a write exceeded the cap of the allowance, and so counted as a stall. The pause is now added to the cap.

**Cost.** A delay counts for 10 s, so the error comes after 5 s or 10 s after the pause, whichever is later. One delay does not tell a pause from the start of an overload.

**Tests.** `pause_before_a_stall_delays_its_error_only_while_the_pause_is_recent` and `long_pause_during_a_write_is_no_stall`.
