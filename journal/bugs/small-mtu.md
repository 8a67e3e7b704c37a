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
1,280 B (real processes). That delay is not traced; a run of the final code took 0.1 s.

**Paths that drop IP fragments** kept the fault. So the router probes each IPv4 link that carries large packets with a padded ping, and
fragments packets itself while only a fragmented ping is answered. That answer also proves that the other side reassembles. Forwarders do the same for each hop.
The tests are `nat/small_mtu.rs` in `lumen-net` and a variant of the test above. No tester has seen this part.

It costs about 1.3 kB per link and minute, and only after 8 packets of over 1,000 B. Fragments triple the number of datagrams, and packet loss can
enable them until a whole probe passes (arithmetic). A join and 100 records take about 22 s on such a path, against 1 s (real processes).

On such a path, a hop to or from release 0.2.0 carried no large packet. That release can no longer join, so its expected-failure test is deleted.

**Follow-up.** The third network tester, a model, found that a peer never joined at an MTU of 576, because only packets over 1,000 B started a probe. Every packet that
may need fragments counts: `packets_just_above_the_smallest_mtu_start_a_probe`. A link also keeps its fragments if its peer is downgraded to 0.2.0, which is not supported.

**A shrinking MTU** failed requests for up to a minute, the interval of probes. Only the requester notices that a large response or a forwarded packet is lost, so after 2 unanswered transmissions it
sends `SuspectMtu` to the peer and its forwarder. Each probes the links of that route that have carried a large packet, with a control ping from the first probe on. A shorter interval for all links would have added up to 17% to a link with
one large packet per second (arithmetic). The test is `requests_succeed_within_10_seconds_after_the_mtu_has_shrunk`. The cost is one or two packets of about 75 B with the second retransmission, and at most one probe per link and 5 s.
