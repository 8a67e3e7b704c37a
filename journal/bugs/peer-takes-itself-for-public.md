# A peer took itself for public, and dropped its introducers

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** Nobody could join a founder behind an address-restricted NAT, although it had a relay. A laptop in the LAN of the only public
peer, behind a router without NAT hairpinning, stayed `partial` and made every miss in the network `unavailable`.

**Cause.** One dial-back over UDP counted as proof. That NAT admits it from any IP address that the peer has contacted, and the laptop's came
from its own LAN. The laptop also sent only to the server's advertised address, which its router does not loop back.

**Fix.** A translated address also needs a dial-back over TCP. No NAT mapping admits one, because outgoing connections use other ports. Without
any introducer or relay the UDP dial-back still suffices, so a network whose only server has just its UDP port forwarded keeps working.

A peer that is public at a local address keeps trying introducers with a global one, and counts as behind NAT once one accepts. Registrations
and forwarded packets use the working LAN link to an introducer. Peers of a network within one LAN stay public.

I rejected a table of contacted IP addresses. In a small network every peer is in it, and it lacks the mappings of the previous process.

**Tests.** The first four of `nat/limited_reachability.rs` in `lumen-net`.

**Cost** (arithmetic). A peer with a forwarded port and no `--public-ip` becomes public 0.4 s and one TCP handshake later, and receives one TCP
connection per 10 minutes. While it has an introducer, it counts as behind NAT if only UDP is forwarded, if its NAT is a full cone, or while all its observers run 0.2.0.

**A firewall without NAT** kept the fault. So a peer with `--relay` also needs the TCP dial-back for a global address, at the same cost. The test is
`peer_behind_an_address_restricted_firewall_keeps_its_relay`. I first required it of every global address. That delayed every public peer, failed three tests of
reachability and traffic, and would demote every server whose TCP port is closed.

**Measured cost** (a later network tester, real processes). A public server with `--relay` counts as behind NAT if its relay and all other peers run 0.2.0, which performs
no TCP dial-back, or if its TCP port is filtered (2 of 2 runs each). When the relay fails, misses at peers behind symmetric NATs are `unavailable` for 8 to 9 s, and
the server then becomes public. Without `--relay`, with upgraded peers, or before the fix, it is public and there is no outage.

**Since then,** [every global address needs the second proof](../proof-of-reachability.md), and a datagram of a new contact can replace the TCP dial-back. That fixed the firewall without `--relay`:
`peer_behind_an_address_restricted_firewall_is_not_public_without_a_relay`. A server with a closed TCP port becomes public at such a datagram, with or without a relay:
`peer_with_a_closed_tcp_port_is_public_after_a_datagram_of_a_new_contact`. Until then the outage above remains.
