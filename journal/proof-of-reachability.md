# What proves that a peer is public

**Problem.** A dial-back from any other machine counted. It could come from [inside the same firewall](bugs/site-firewall-counts-as-public.md), or from an IP address that
[an address-restricted firewall admits](bugs/peer-takes-itself-for-public.md). Both kinds of peer dropped their introducers.

## Which peer is outside

| Option | Result |
|---|---|
| Count only dial-backs from outside the own /16 | Not built. A ring within one organization or provider would have no public peer, and its peers behind NAT no introducer. |
| Check the distance of the dial-back's source | Not built. A proxy that forwards a port, as for containers, hides the source. |
| **Ask only the farthest observers, who delegate only to peers as far** | Chosen. A peer is public toward everything that it knows, and a farther observer starts a new check. |

The greatest distance stays until the own address changes. With a window of recent observers, a ring that is mostly inside the site would prove its workstations public again.
A peer stays public during the new check, for 1.2 s if it fails. Taking introducers first would make each real server announce two addresses for nothing.

## Which filter admitted the dial-back

An address-restricted firewall and a port that is open only for UDP look the same from every IP address that the peer has contacted. A TCP dial-back excludes the first, but demotes the second,
which is why it was first required only behind NAT. Now it is required everywhere, and a datagram from an IP address that was never contacted is the alternative.

A table of contacts had been rejected because it lacks those of the previous process. The filter of 2 x 2,048 bits starts full, so it proves nothing for 5 minutes. Collisions only withhold a proof.

The TCP dial-back is requested when the UDP one arrives, not with the next request 0.4 s later. So a peer is public within the 450 ms that the test allows, and no peer behind a port-restricted NAT gets a connection attempt.

**A wrong guess.** I assumed that the observer has validated the link by then. A joiner does not challenge its first contact, so a founder's check failed, and it counted as behind NAT for 10 s. The observer now challenges it with the dial-back.

## Cost

By arithmetic: a public peer receives one TCP connection per start, address and greater distance, and is public 2 round trips later. Its periodic check grows by 5 B. Each packet sets one bit, and a router has 512 B more.
A server with a closed TCP port is no introducer, except as the last one, until a new peer contacts it after its first 5 minutes. A full-cone NAT passes the same way.

## Open

Without a direct packet from outside there is no farther observer: `known_issue_workstation_stays_public_if_no_outside_peer_reaches_it_directly`. A check over a forwarded route would need the
requester to name its address, and a failure would not show which side lacks UDP. A site with several /16 prefixes can still prove itself from inside; no test shows that.
