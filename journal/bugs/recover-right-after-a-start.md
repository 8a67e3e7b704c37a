# `lumen recover` reported a recovery of a healthy ring

**Found by** the tester of the lineage fixes, a model. For 3 s after its start, a peer that had missed two recoveries saw no quorum.

**Cause.** Its ledger still required the replaced lineage, which only the monitor's next probe makes dormant. The inspection counted that as a missing quorum.
In the simulator, the command then had every peer redeliver and reported a recovered ring. It named no new voters there, because the restart has its own check.

**Fix.** An inspection that finds only such a lineage repeats its probe until the lineage is dormant, for up to one request timeout.

**Test.** `peer_that_has_missed_two_recoveries_finds_the_quorum_right_after_its_start`.

**Cost.** `recover` and `coverage` take those seconds longer.
