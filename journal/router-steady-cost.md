# The router's steady cost

## Problem

Of an idle peer's 2.9 packets per second, 1.2 were the router's. Its maintenance woke the process every second. Among 40,000 peers nearly every request contacts strangers, and 4 of 5 are behind NAT.
Such a first exchange took 4 hops and 4 packets, or 8 packets with hole punching, and an X25519 operation on each side.

## Gains

Real processes: 200 peers on one core, 4 of 5 behind a firewall, one capture of 30 s each, in packets per peer and second. The second binary also has the first changes to the transport and the timers.

| Kind | Idle: before; after | Design's load: before; after |
|---|---|---|
| Registrations | 0.60; 0.52 | 0.60; 0.40 |
| Pings and pongs | 0.46; 0.27 | 0.56; 0.16 |
| Packets that open a NAT for an offer | 0; 0.05 | 0; 0.17 |
| Second hops of forwarded packets | 0.18; 0.16 | 0.61; 0.38 |

In `saturation_without_load.py` with 250 peers, the router's packets after the burst fell from 7.9 and 8.7 to 2.0 and 1.8 per peer and second (two captures of one run each). That includes
[the backoff](bugs/router-sustains-an-overload.md) and the transport's age limit. The old binary failed the script and the new one passed it, but the core was 82% and 68% busy before the burst.

## Direct replies

The requester opens its NAT and offers the route in its forwarded request. [The first design](nat-transport.md#decisions-inside-the-router) rejected that, because each failed punch costs a retransmission.
Whether a punch passes is mostly a property of the responder's NAT, which the responder can measure. So it replies directly only while its own pings have passed.

| First exchange between two NATs (arithmetic) | Hops | Packets | Leaves a direct route |
|---|--:|--:|---|
| Forwarded, as reads and writes were | 4 | 4 | No |
| Forwarded with hole punching, as the others were | 4 | 8 | Yes |
| The reply on both routes | 3 | 6 | Yes |
| A direct reply (chosen) | 3 | 4, of which 3 arrive | Yes |

The route's validation took 3 packets. Now datagrams carry its pings and pongs.

Simulation of 500 peers on home links with the design's kinds of NAT, one seed, with and without only this change:

| Request | Packets | Mean | p50 | p99 |
|---|---|---|---|---|
| Write | 34.8; 32.9 | 249; 245 ms | 256; 256 ms | 434; 462 ms |
| Hit | 24.9; 22.1 | 287; 264 ms | 329; 288 ms | 414; 414 ms |
| Miss | 27.4; 24.8 | 286; 265 ms | 328; 287 ms | 486; 493 ms |

So the p99 did not improve. By reading, it belongs to peers without UDP or behind a symmetric NAT, which stay forwarded.

Two first versions failed:

- The ping on a reply's last fragment exceeded the allowance of its link, and delayed the reply by a round trip. It is omitted where the allowance lacks room.
- The offer set only the route of the reply. A short stream answers on the selected route, so it stayed forwarded until the next punch. An accepted offer now selects the route.

A public requester needs no opening packet. It sends one anyway, because a peer behind an address-restricted firewall can take itself for public.

**Cost.** A NAT that passes only some punches delays some first replies by a retransmission. At a rate of one half, that is about one in ten (arithmetic). No real router but Linux's was tried.
A member can direct replies of 3 times its own bytes to an address on the internet.

## Keep-alives

Any forwarded packet or datagram of an introducer postpones its keep-alive, up to a renewal every 15 s for the NAT. Maintenance runs only at deadlines, which lie on the shared ticks or halfway between them.
In 40 s, an idle router on the in-memory network has 15 deadlines instead of 48. The longest silence before a keep-alive rose from 5 to 5.12 s, and from 2.5 to 2.56 s for both introducers together.

Whole ticks made the latter 3.07 s. After half of the public peers died, the last of 100 simulated peers then had a live introducer after 3.9 to 5.2 s, against 4.2 to 4.6 s before (10 seeds). So it uses half ticks, which gives 4.4 to 4.7 s. All neighbors know a live route after 7.8 to 9.7 s, against 7.5 to 9.7 s.

The tick of 1 s had also detected a stopped process. Without it, `peer_that_wakes_on_another_network_is_known_within_two_seconds` failed, because a new address needs two observers.
Now the first contradicting report sends the other keep-alive at once.

| Not built (arithmetic) | Gain | Reason |
|---|---|---|
| The introducer sends one-way keep-alives | 3 of 8 packets | The client's deadline must follow the introducer's tick, which costs a wake-up or a second of detection time. |
| Keep-alives to the second introducer only every 15 s | A third | Its death is noticed later. |
| Introducers among the nearest neighbors, whose heartbeats count | An eighth | Only a third of the peers have a public one. Heartbeats count where they happen to match. |

## CPU time

**X25519** is now a multiplication on the Edwards curve, for which the library has vector code. The keys are the same. With decoding, it took 27 µs instead of 88 (best of 30 runs, on a busy processor with AVX-512 IFMA).
Other processors gain less.

The tables use foldhash instead of SipHash, the replay counts need no list, and a packet is sealed in one buffer. These were not measured alone.
Before the last of them, the router with its cryptography had 10% of the samples at the design's load, and no function but `malloc` had over 0.5%. The rest is cold caches.

## Open

Registrations remain a fifth of an idle peer's packets. The time to detect a dead introducer sets their rate.
