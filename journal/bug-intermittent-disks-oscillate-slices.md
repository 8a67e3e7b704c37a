# Open: intermittent disk failures make healthy slices oscillate

**Found by** the storage tester, a model, on real processes. It is a regression of [replacing failing holders](bug-failing-disks-block-leave.md), whose entry expects a substitute to keep its range for a day.

**How it showed.** Among 20 peers with replication 5, the fsyncs of 12 adjacent ones failed for 20 s of each 40 s. About 5 healthy slices moved between 41% and up to 94% of the ring, in 2 of 2 runs.
A continuous failure causes no oscillation.

**Cause**, from the source. A failing peer advertises a maximum length of 0, which raises its neighbors' required length. At the recovery, their length exceeds 3 times the required one (5 times after the first hour),
so they shrink at once, even while the recovered holders are `syncing`.

**Proposed fix**, not tried. Compare the length with the largest required length of a recent period before an immediate shrink.

**Test.** `known_issue_intermittent_disk_failures_make_healthy_slices_oscillate`. Its control is a continuous failure.
