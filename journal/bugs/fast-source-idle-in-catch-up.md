# The fastest source of a catch-up stayed idle beside slow ones

**Found by** `unequal_sources_get_unequal_shares`, which took 32.1 s against its limit of 32 after unrelated changes of timing. Other seeds took 23 to 33 s. In its trace, the only fast source was idle for 14 s.

**Cause.** All 16 units were assigned before any rate was known, so the queue was empty. Late units returned to the queue only while it had others. The general preemption did not act either, presumably because it takes 8 busy sources for a full downlink.

**Fix.** A late unit also returns to the queue if an idle source holds its range.

**Result.** Simulation, one seed: 24.4 s, against a floor of 19 s. No other simulated catch-up that prints its duration got slower. Real processes were not timed.

**Cost.** A preempted round loses its batches in flight, as before.
