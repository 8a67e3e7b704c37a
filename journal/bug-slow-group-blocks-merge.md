# A slow group that returns from a partition makes misses `unavailable` (open)

**Found by** the third core tester, a model. 3 peers with slow downlinks returned to 7 that had every record. All misses were `unavailable` while the 3 downloaded the backlog.

**Cause** (from reading). The `Merge` veto ends after full rounds with 2 holders of the other ring. The veto needs only their records, but a full round also waits for the upload to them.

**No fix was tried**, for lack of time. A round that only downloads, as a check does, could end the veto. `MergeLevel` would have to record the two directions separately, since a withdrawal needs the upload.

**Test.** `known_issue_slow_group_from_a_partition_makes_misses_unavailable`.
