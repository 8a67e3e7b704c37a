# Peers without UDP or IPv4 could not reach some members

**Found by** a review of the documented limits, by a model.

**How it showed.** A peer with only IPv6 and a peer with only IPv4 never exchanged a packet, even if a public peer had both. A TCP-only peer did
not reach a peer behind NAT whose introducers had closed TCP ports.

**Cause.** The IPv6 peer was public, so it had no introducer. An introducer contacted other peers for its client only if that was TCP-only and they were public.

**Fix.** The IPv6 peer registers over IPv6 at a public peer with both versions, and advertises that one's IPv4 address. Both kinds of peer use an own
introducer as a gateway. For a target behind NAT, the gateway asks for a ping through the target's introducers, which opens a direct route.

A separate turn for the gateway among the retransmissions delayed a request after a change of network from under 2 s to 3.0 s (simulation).
So it accompanies the later routes.

**Tests.** The last two of `nat/limited_reachability.rs` in `lumen-net`.

**Cost** (arithmetic). Two new frames, which 0.2.0 skips. A TCP-only peer's retransmission to a peer without a route is sent twice, and causes about
6 small packets. The gateway's uplink carries the traffic between the IP versions.
