# Open: small full rings never shrink after a merge

**Found by** the storage tester, a model, on real processes. It is a gap in [the fix for larger rings](full-rings-never-shrink.md), and no regression.

**How it showed.** Two groups of 4, 5 or 6 evenly spaced peers with 10 MB quotas wrote during a partition. After it, in 6 of 6 runs, all peers stayed `partial`, misses were `unavailable`, exports exited with 4,
and most new writes were pending at a timeout of 1 s. No record was lost. Groups of 7 or 8 converged, as did 4 of 4 controls without a partition.
Within 2 minutes, neither restarts with `recover` nor a joiner with 10 GB repaired it fully; the joiner restored writes and misses.

**Cause**, from the source. A full peer shrinks during a merge only with 4 other complete holders in its own ring. So each of n peers must keep about 4/n of the addresses, which exceeds its quota with the records of both rings.

**Proposed fix**, not tried. Let the other ring's holders count once they confirm the records of the withdrawn range, and reserve room for that transfer.

**Test.** `known_issue_full_rings_of_four_peers_never_shrink_after_a_merge`. In simulation, its workload fails with 4 of 4 seeds, and with none of them without the partition.
