# A slow group that returned from a partition made misses `unavailable`

**Found by** the third core tester, a model. 3 peers with slow downlinks returned to 7 that had every record. All misses were `unavailable` while the 3 downloaded the backlog.

**Cause.** The `Merge` veto ended after full rounds with 2 holders of the other ring. The veto needs only their records, but a full round also waits for the upload to them.

**Fix.** `MergeLevel` records the two directions separately. After a slow full round, the peer [fetches the holder's records](slow-rounds-block-misses.md) in a round that sends none,
and 2 such downloads end the veto. The full rounds stay due, and a withdrawal still needs the uploads.

With real processes, misses were `unavailable` 1 minute after the heal, and answered from 2 minutes on (one run).

**Open.** A healthy peer's `leave` times out while the slow group has its backlog, because a range is uploaded to the other ring before it is withdrawn. No change of that invariant was tried.
The expected failure is `known_issue_slow_group_from_a_partition_delays_a_departure`.

**Tests.** `slow_group_from_a_partition_blocks_no_miss`, `downloads_from_a_merged_ring_end_the_veto_and_permit_no_withdrawal`.

**Cost.** Each peer discovers the difference to 2 slow holders a second time.
