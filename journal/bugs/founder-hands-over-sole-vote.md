# A founder's shutdown handed its vote to a peer that cannot restart, or to nobody

**Found by** the tester of the lineage fixes, a model, on real processes, before their release. With a second peer on the founder's machine, a clean stop and start ended the quorum until `lumen recover`. With a further machine, the shutdown took 30 s and handed nothing over.

**Cause.** The [fix for sole voters](sole-voter-image.md) kept the founder only if exactly 2 voters were chosen, and assumed that it was one of them. A stopping founder yields to a peer on its own machine.

**Fix.** The founder stays the sole voter until 2 others are chosen, unless it leaves.

The tester of that fix, a model, found two more faults:

- With 4 other peers on its machine, the founder waited 30 s for successors that cannot exist. Counting machines instead of peers in the test for a stopping ring ended it, and passed every simulation. But on real processes the next tester, a model, lost quorums: two clean shutdowns among 4 machines of 2 peers, and a founder that did not wait for successors in a catch-up. That change was undone. A peer now waits only if the staying machines could be a quorum of the next voters: 2 for a founder, and 3 of 4 (`founder_waits_for_no_successors_on_its_own_machine`).
- `lumen cluster up` waited 10 minutes without advice for a sole voter that had restarted. With fewer than 3 machines it now exits with 4 and names `lumen recover`, as after a deleted directory.

**Tests.** `founder_hands_its_vote_to_no_single_peer_at_a_shutdown` and `cluster_whose_sole_voter_has_restarted_keeps_running_for_a_recovery`.

**Cost.** While the founder of 2 peers is off, the other has no quorum.
