# A founder's shutdown handed its vote to a peer that cannot restart, or to nobody

**Found by** the tester of the lineage fixes, a model, on real processes, before their release. With a second peer on the founder's machine, a clean stop and start ended the quorum until `lumen recover`. With a further machine, the shutdown took 30 s and handed nothing over.

**Cause.** The [fix for sole voters](sole-voter-image.md) kept the founder only if exactly 2 voters were chosen, and assumed that it was one of them. A stopping founder yields to a peer on its own machine.

**Fix.** The founder stays the sole voter until 2 others are chosen, unless it leaves.

**Test.** `founder_hands_its_vote_to_no_single_peer_at_a_shutdown`.

**Cost.** While the founder of 2 peers is off, the other has no quorum.
