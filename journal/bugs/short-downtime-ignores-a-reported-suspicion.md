# A peer that returns within 10 minutes ignores a reported suspicion

**Found by** the partition tester, a model, with real processes.

**Symptom.** 4 of 8 peers shut down. 6 machines joined, were cut off, and saved 100 records. The 4 online peers suspected a partition, but the 4 others returned and did not. After the first 4 had shut down, every record was `not_found` and an empty export succeeded (2 of 2 runs). New peers in place of the returning ones answered `unavailable` (1 run). It is no regression.

**Cause** (from the source). `finish_discovery` sets `has_seen_losses` from the downtime alone, and `adopt_report` then drops the reported suspicion and losses. But the peer has checked only its `expected_machines`, which lack those that came online during its downtime.

**Fix.** A peer adopts the report after any downtime. Adopting only the machines outside `expected_machines` was rejected: a loss of 2 old and 2 new machines would fall below the threshold.
The first attempt undid the peer's own `lumen recover` if the sender had missed it. Its stored dismissals therefore still apply to itself, unless the [return counts](outdated-recover.md) show them outdated or the sender has none.
Two suspicions that both expire also expire when joined, although their machines can exceed half of one known range. No test covers that rule.

**Test.** `peer_adopts_a_reported_suspicion_after_a_short_downtime`. On real processes, 20 of 20 records were `not_found` before the fix, and `unavailable` with it until the heal (1 run each).
`recover_ends_the_suspicion_of_neighbors_only_for_the_machines_that_its_peer_misses` relied on this bug for a peer without the suspicion. That peer now arrives by a merge, and the assertions are unchanged.

**Cost.** A false suspicion also spreads to restarting peers.

**What remains.** A merge passes no suspicion on, so a peer that first forms a ring without a witness still lacks it.
