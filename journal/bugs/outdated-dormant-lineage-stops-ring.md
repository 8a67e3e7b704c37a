# One returning peer stopped a recovered ring

**Found by** the tester of quorums, a model, on real processes, in 6 of 7 runs. A peer that had been offline since before the loss returned. Writes stayed pending and misses were 503 for a minute, or without end if the new voters restarted.

**Cause.** The peer knew only an early configuration of the abandoned lineage. Its voters were online, but left the dormant successor out of their stamps. So the probe found a quorum, and the lineage was merged as active into every voter that had never had it.

**Fix.** The replies to a probe of lineages have the dormant branches, which the requester merges before it counts. A newly learned lineage that the ledger's recovery names starts dormant.

**Test.** In the model, `a_peer_returns_with_an_outdated_configuration_of_a_dormant_lineage`.

**Cost.** One byte per ballot. Only the monitor and `lumen recover` ask for dormant branches.
