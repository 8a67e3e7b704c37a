# `cluster up` failed after a `leave`, or founded a second network

**Found by** the operator tester, a model.

**Symptom.** After `lumen leave` on one peer, `cluster up` and `cluster start` exited with 1 and killed all peers. With the directory of peer 0 deleted, that peer founded
a second network, and reported a saved record as nonexistent.

**Cause.** A peer that has left exits at once with 0, which the cluster took for a failed start. Peer 0 always got `--new-network`.

**Fix.** A peer that has left is not started. The first peer that still belongs to the network starts first, and gives the others its ticket.

**Test.** `cluster_restarts_in_its_network_after_a_leave_and_without_the_founders_directory`.

**Cost.** None.
