# A home server stayed on TCP after its IP address changed

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** The server was `tcp_only` for good, although its port forward worked. After the same had hit the other public peer, the ring split.

**Cause.** Linux keeps the former address in the flows that came in through a port forward, and the server's own retries kept them alive. Over TCP nobody reported its address, so nobody learned the new one.

**Fix.** A pong over TCP reports the address too. A peer without UDP then asks for a ping to that IP address. The router gives this flow another source port, so it works in both directions, and the usual check follows.
The report does not replace the observed address, because TCP and UDP can leave a network by different addresses. The remaining stale flows [fall back to TCP one by one](site-udp-hides-blocked-udp.md).

I rejected a dial-back that is requested over TCP. It proves only the incoming direction. Pauses that let the flows expire would take minutes.

A change of network also clears the fallbacks to TCP, and lets each link's MTU be probed again.

**Tests.** `server_is_public_at_its_new_ip_address_although_its_router_keeps_the_former_flows` in `lumen-net`, and `test_home_servers_stay_in_the_ring_after_address_changes`.

**Cost** (arithmetic). 8 B in each pong over TCP, and 3 requests and pings after a peer finds UDP blocked.
