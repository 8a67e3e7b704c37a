# Probes never tried the relay, so a ring stayed split

**Found by** the network tester and the tester of users' reports, both models, with real processes in network namespaces.

**How it showed.** All peers were registered at one relay, and stayed two rings for over 10 minutes. It took a new IP address during a relay
outage, a relay whose dynamic DNS name got a new address, or a relay that was upgraded last. A ticket that a LAN issued while its relay was
down admitted nobody, even after the relay's return.

**Cause.** There were three.

1. A probe is never retransmitted, and only retransmissions took the later routes. The relay is the last one.
2. An address that said `is_public` got no relay route, although two peers in one LAN measure each other as public.
3. An introducer in a stored address replaced the candidate with the same key, so the relay's old address replaced its new one.

**Fix.** A probe takes every route at once. A public address gets the relay routes too, each together with the direct route, so that a
retransmission after packet loss is not wasted. Candidates with one key and different addresses are all kept.

I rejected one route per probe in turn: probes are up to 100 s apart, so the third route would miss the 2 minutes of a merge.

**Tests.** In `nat/stale_addresses.rs` of `lumen-net`: `one_probe_reaches_a_peer_through_the_relay_whatever_its_stored_address_says`,
`request_reaches_a_peer_that_was_public_in_a_lan` and `peer_advertises_the_new_url_of_a_moved_relay_despite_stale_addresses`.

**Cost** (arithmetic). A probe of a peer behind NAT is one datagram of about 100 B longer per further introducer or relay. A peer sends at most
2 probes per second outside a burst.
