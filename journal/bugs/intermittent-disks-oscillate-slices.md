# Intermittent disk failures made healthy slices oscillate

**Found by** the storage tester, a model, on real processes. It is a regression of [replacing failing holders](failing-disks-block-leave.md), whose entry expects a substitute to keep its range for a day.

**How it showed.** Among 20 peers with replication 5, the fsyncs of 12 adjacent ones failed for 20 s of each 40 s. About 5 healthy slices moved between 41% and up to 94% of the ring, in 2 of 2 runs.
A continuous failure causes no oscillation.

**Cause**, from the source. A failing peer advertises a maximum length of 0, which raises its neighbors' required length. At the recovery, their length exceeds 3 times the required one (5 times after the first hour),
so they shrink at once, even while the recovered holders are `syncing`.

**Fix.** A growing slice remembers the neighbors that have a slice and a maximum length of 0. For 24 hours, their recovery is no reason to shrink.
The largest required length of a recent period was not used, because it would also delay the withdrawals after a merge.

**Test.** `intermittent_disk_failures_do_not_make_healthy_slices_oscillate`. In one run each of the case above on real processes, 3 of 8 healthy slices oscillated at 0f20243, and none shrank with the fix.

**Cost.** A substitute keeps its range for at least a day, also after a canceled `leave`. A restart of either peer ends that.
