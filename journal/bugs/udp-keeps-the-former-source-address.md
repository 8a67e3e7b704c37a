# UDP kept its source address after the default route moved

**Found by** the network tester, a model, on real processes.

**Symptom.** A laptop got a VPN or a cable, and its Wi-Fi stayed up. It had no contacts until a restart.

**Cause.** A peer answers from the address that the remote socket has contacted, because no other passes a NAT. Only a failed send ended that, and a send from the Wi-Fi address through the new route does not fail.

**Rejected, by reading.** An expiry would have to outlast the keep-alives of a server's clients, and each packet that still arrives over Wi-Fi renews it.
A monitor of the routing table works only on Linux, and cannot tell whether rules by source keep the former address working, as on a server with a VPN.

**Fix.** After 3 unanswered attempts, each packet takes the contacted address or the routing table's at random. The first answer decides.

**Cost.** None with one address. A server with several loses half of its packets to a silent client behind NAT, until that client's next packet.

**Test.** `test_peer_follows_a_new_default_route`.
