# A peer with an MTU below 1,228 B received no record

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** Behind an IPv4 link with an MTU of 1,200 B, a peer was `complete` without a problem, and had 0 of 100 saved records.

**Cause.** The UDP library sets the "don't fragment" flag, and QUIC sends 1,200 B. Heartbeats are small, so neither the fallback to TCP nor
failure detection noticed.

**Fix.** The socket allows IPv4 fragmentation. The flag serves MTU discovery, which is disabled. A batch that segmentation offload refuses is sent
datagram by datagram. IPv6 guarantees 1,280 B.

I rejected a padded ping with a fallback to TCP. It does not show which side has the small MTU, so the only public peer could become TCP-only.

**Test.** `test_peer_with_an_mtu_of_1200_receives_records` in `known_issues/test_reachability.py`.

**Cost.** None on a path that carries 1,260 B. With an MTU of 1,200 B, the last of 100 records arrived after 8 and 10 s, against 0.1 s with
1,280 B (real processes). That delay is not traced.

**Open.** The fault remains if such a path also drops fragments, which a variant of that test shows, or if the sender runs macOS or 0.2.0.
That needs a probe for each link, and fragmentation in the router.
