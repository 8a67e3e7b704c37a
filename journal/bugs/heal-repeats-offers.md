# A catch-up after a heal downloaded over twice its records

**Found by** the catch-up tester, a model. After a partition, 3 peers with a download limit received 110 bytes of discovery per missing record, and a large backlog missed its 10 minutes. After a restart, they received 5.

**Cause.** A range that has regained its quorum gets no transfer, so that a heal does not make all holders dial at once. The check's 4 collects and 3 gossip rounds then each offered every missing ID.

**Fix.** If a voter's sketch shows 1,000 more records than a lagging range has, the range returns to `syncing`, and takes the path of a restart. That also keeps the peers of one side from choosing each other as sources. A gossip round ends when its range becomes `syncing`.
A store that lacks room stays lagging, because it must go on confirming handoffs.

**Rejected, by reasoning.** One collect at a time would use one source's uplink. A transfer in a range that stays advertised as complete would fetch from peers that lack the same records.

**Result.** Real processes, 60,000 records at 300 kB/s, one run each: 2.20 times the compressed records in 38 s before, and 1.05 times in 19 s after. 400,000 records at 100 kB/s now take 356 s. The tester had measured 747 s after a heal, and 354 s after a restart.

**Tests.** `catch_up_after_a_heal_downloads_little_more_than_the_records` (2.28 before, 1.06 after), and `test_catch_up_after_a_partition_downloads_little_more_than_the_records` on real processes.

**Cost.** Such a peer reports `syncing` instead of `partial` meanwhile, and waits for one retry delay before its transfer. A catch-up after a restart is unchanged.
