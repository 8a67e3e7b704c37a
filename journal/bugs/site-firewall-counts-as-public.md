# Workstations behind one firewall took themselves for public

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** 15 or 16 of 16 workstations with routed addresses reported `public`. Through outside peers, 10 to 16% of misses were `unavailable`, and 4 to 17% of writes were not saved in 30 s.

**Cause.** A dial-back counted from any other IP address, so also from inside the firewall.

**Fix.** [Only the farthest observers prove an address](../proof-of-reachability.md). That entry has the cost and the open cases.

**Tests.** `workstations_are_public_only_until_they_know_a_peer_outside_their_firewall` in `lumen-net`, and `test_workstations_behind_one_firewall_are_not_public`.
In the tester's scenario, no workstation is public, and none of 650 requests fails (real processes, one run).

**A gap that CI found.** The Python test failed once in CI, and in 1 of 6 repetitions. By reading, outside peers cannot reach a workstation that takes itself for public, and it need not contact any of them for minutes.
A public peer now pings up to 2 public neighbors that are farther than all of its observers, whenever membership offers introducers. One with an observer outside its /16 sends nothing.
