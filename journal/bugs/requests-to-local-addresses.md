# A member could direct a peer's requests to its loopback or LAN (partly open)

**Found by** the reviewer of the router, a model, by reading.

**Symptom.** Pings, sealed requests and TCP connections went to any address in a peer record, a relay URL or a frame.

**Cause.** Only hole punching filtered addresses.

**Fix.** Every packet passes one check. Once a peer has observed a public address of its own, it sends to a loopback, unspecified, multicast or IPv4 link-local address only if an authenticated packet came from there, or a configured relay is there.

**Open.** Peers behind one router, or in one VPN, need each other's private addresses. A member can claim the same public address as the peer, so a filter by site would stop no attack. A member can also change the advertised address with two pongs. Asking a second observer does not help, because identities are free; two honest reports restore the address.

**Test.** `member_cannot_direct_requests_to_the_own_machine`, on routers in memory. `known_issue_member_can_direct_requests_to_the_own_lan` is expected to fail.

**Cost.** A peer that listens only on loopback must contact such a peer first.
