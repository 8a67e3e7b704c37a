# UDP within a site disabled the fallback to TCP

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** A workstation that may use only TCP beyond its site reported `public`, and its requests failed. In one run of four, it kept all joiners `partial`, because the founder's sole vote waits for every listed holder.

**Cause.** One datagram from any global address counted as proof that UDP works toward all.

**Fix.** A destination that is silent during 2 transmissions gets a ping, and then one over TCP. An answer to that moves only this destination to TCP. If datagrams come only from [nearer](../proof-of-reachability.md) peers,
all destinations that far follow, and the peer is `tcp_only`. Otherwise each first contact in a large ring would cost 1.6 s.

| Tried or considered | Why not |
|---|---|
| A copy of the retransmission over TCP | A stall of 7 s cost 17.3 kB, against a limit of 16 (simulation). A dead peer behind NAT also caused connections to its introducers. |
| One UDP state per distance, with the existing delay of 150 ms | One lost packet to the only far peer would make a server `tcp_only`. |

**Tests.** `workstation_falls_back_to_tcp_although_udp_works_within_its_site` and `only_the_destination_without_udp_is_reached_over_tcp_and_only_until_udp_returns` in `lumen-net`, and `test_tcp_fallback_works_beside_udp_within_the_site`.

**Cost** (arithmetic). A dead public peer gets a ping and a connection attempt with the second retransmission, at intervals that double from 2 to 60 s, and none in an overload. Each datagram costs one more look-up in a hash table.
A workstation with a private address has no distances, so it learns each destination by itself.
