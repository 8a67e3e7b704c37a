# A peer that returns within 10 minutes ignores a reported suspicion (open)

**Found by** the partition tester, a model, with real processes.

**Symptom.** 4 of 8 peers shut down. 6 machines joined, were cut off, and saved 100 records. The 4 online peers suspected a partition, but the 4 others returned and did not. After the first 4 had shut down, every record was `not_found` and an empty export succeeded (2 of 2 runs). New peers in place of the returning ones answered `unavailable` (1 run). It is no regression.

**Cause** (from the source). `finish_discovery` sets `has_seen_losses` from the downtime alone, and `adopt_report` then drops the reported suspicion and losses. But the peer has checked only its `expected_machines`, which lack those that came online during its downtime.

**Proposed fix** (not tried). Adopt a reported suspicion or loss that names machines outside `expected_machines`, whatever the downtime.

**Test.** `known_issue_peer_ignores_a_reported_suspicion_after_a_short_downtime`, in the simulator.
