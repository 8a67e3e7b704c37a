# `lumen_no_quorum_ratio` stayed 0 in a total outage

**Found by** the operator tester, a model, who killed 4 of 5 real peers.

**Cause.** The monitor judges quorums by the view, and a peer without neighbors has none. By reading, it also trusted online voters whose disks had failed.

**Fix.** Without a view, the status lists every held range that has another voter. The monitor also probes where the quorum depends on voters that ask to be replaced.

**Tests.** `status_shows_the_missing_quorum_of_a_peer_without_neighbors` and `test_no_quorum_ratio_shows_the_loss_of_all_other_voters`.

**Cost.** The ratio is also above 0 while a peer is paused, and between its start and its first contact.
