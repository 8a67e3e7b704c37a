# Stale clock samples shifted network time in a partition

**Found by** the simulator, after peers began to poll their neighbors during a suspected partition. One peer's network time was 240 s off.

**Cause.** The median of the view is clamped to the middle half of the own samples. The peer had sampled a machine before its clock was set, and the partition
kept it from sampling that machine again. A poll added an eighth sample, so the clamp ignored two at each end, and the stale one decided it.

**Fix.** The sample of a machine behind a suspected partition is dropped if the view has a newer, different reading of its clock.

**Test.** `both_sides_of_a_long_partition_keep_the_median_of_all_clocks`, unchanged.

**Cost.** No traffic. A forged relayed clock can remove the sample of a missing machine, but none of a reachable one.
