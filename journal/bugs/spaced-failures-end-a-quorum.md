# Failures 20 s apart ended a quorum

**Found by** the quorum tester, a model, among 20 real peers with replication 5.

**Cause.** Only a holder can replace a voter, and slices grew 30 s after a failure was detected. When the next failure left 3 holders, a second timer suspended that repair for 20 s.

**Fix.** An address with fewer than 6 holders is repaired after 10 s, unless a mass loss or a missing quorum suggests a partition. The second timer starts at 4 holders, so a worse shortage does not restart it. With its 20 s, simulated seed 17 still failed, so it is 10 s too without those signs.
Growing at once was not built: a partition begins with single suspicions, and its smaller side would copy in vain.

**Tests.** `failures_that_are_20_s_apart_end_no_quorum_with_replication_5` and `test_quorum_survives_failures_that_are_20_s_apart`.

**Cost.** With replication 5 or 6, an absence of 10 s instead of 30 s makes neighbors copy the peer's records.

**Still open.** Of the simulated seeds 1 to 23, the last loses a quorum. Placement counts a holder that keeps the range only by its hysteresis, but that holder votes only in place of a fourth voter.
The address thus kept 4 voters, and membership needed over 20 s to confirm the next failure. With a replication of 6 or more, such a holder is a reserve.
Making it the fifth voter would keep it from withdrawing, and is untried (`known_issue_holder_beyond_its_target_range_is_no_fifth_voter`).
