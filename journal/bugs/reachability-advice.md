# The status did not name a lost relay, and advised port forwarding for dead neighbors

**Found by** the tester of users' reports and a tester of the web page, both models, with real processes.

**How it showed.** Peers that had lost all neighbors with their only relay reported just `no_contacts`. After 5 of 8 peers on one machine were killed,
the others advised forwarding a port.

**Cause.** Problems of reachability were suppressed without neighbors, and all of them shared one advice.

**Fix.** A peer that has a relay URL, but no neighbor and no introducer, reports `unreachable` and names the relay. If all unreachable neighbors are
suspected, `too_few_reachable` says that they have stopped answering.

**Tests.** `peer_without_neighbors_names_its_lost_relay` and `port_forwarding_is_advised_only_for_neighbors_without_an_introducer` in `lumen-peer`.

**Cost.** None.
