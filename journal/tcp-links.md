# Several connections for each TCP link

## Problem

The 5% of peers without UDP set the p99 of a catch-up. With real processes on emulated home links (one run each, a loaded machine), such a peer took 2.0 s for `ordinary_week`
against 1.1 s behind a port-restricted NAT, 3.8 s at 1% loss, and 9.6 s against 6.8 s for `peak_week`. Release 0.2.0 took 29 s for that at 1% loss. There were three causes:

- Every segment had 536 B, [for the sake of small MTUs](bugs/tcp-links-need-a-full-mtu.md). Headers took 10% of the link, and TCP's first window was 5 kB.
- CUBIC carries 1.22 segments per round trip and root of the loss rate: 0.08 MB/s for each link at 1% loss (arithmetic).
- A TCP retransmission stalls every later packet. QUIC's [delay limit](source-latency.md) took that for a queue, and shrank its window.

## Method

The catch-up benchmark waits 30 s between two runs of one peer, so the tuning used a scratch program that is not kept: real endpoints and kernel TCP in network namespaces,
behind the same shaper model (80 ms, 20 and 100 Mbit/s, queues of 80 ms). It times a download from 10 sources, 8 of them behind NAT, from the first dial on, with 8 public peers as forwarders.
The machine had a load average of 400 to 570, and the program a high priority. Cells are single runs or ranges of 3, in seconds. By arithmetic 58 MB need 5.4 s, and 1.3 MB 0.51 s.

## Connections

| Version | 1.3 MB | At 1% loss |
|---|---|---|
| One connection of 536 B, with BBR | 0.77 to 0.83 | 0.93 to 1.05 |
| Also 7 of 1,460 B | 0.58 to 0.59 | 0.92 to 1.13 |
| The same on a path with an MTU of 576 B | 0.82 to 0.84 | |

So the gain is in slow start. In a short transfer under loss it is lost again, because a connection with few segments recovers by a timeout.

| Option | Verdict |
|---|---|
| Full segments first, and 536 B after a stall | Not built. Paths of 1,280 to 1,492 B are common, and each would stall. |
| A primary connection of 536 B, and auxiliary ones that first exchange a full segment | Built first, and measured above. The exchange costs 3 kB for each link that carries a connection. A view of 8 kB exceeded the first window of 5 kB. |
| The same with 1,160 B, and 536 B once a link has failed | Chosen. With an MTU of 1,200 B, 1.3 MB took 0.74 s. With 576 B and no ICMP, a process's first dials fail, and it took 10.5 to 10.7 s. |
| Delivering packets out of order, with lenient loss detection in QUIC | Not built. noq discards a packet that is 129 numbers behind, which is 0.1 s of one source. |
| Restoring the order in the link | Chosen. A reader waits for its turn, so the kernel's buffers hold what is early. |

## Congestion control above TCP

| QUIC's controller on a route with a TCP link | 58 MB | At 1% loss | Packets dropped at the uplinks |
|---|---|---|---|
| BBR and the delay limit, as on UDP | 5.79 | 10.61 | 0 |
| BBR alone | 5.71 | 6.09 | 8,000 to 10,000 |
| BBR alone with twice its window, which is nearly no control | 5.72 | 6.03 | 23,000 to 27,000 |
| The delay limit on the lowest delay of 150 ms | 5.61 | 6.23 | 0 to 400 |
| The same, of 300 ms; of 500 ms | 5.55; 5.82 | 6.17; 6.12 | 100 to 200; 1,200 to 3,600 |
| **150 ms, and only for 1 s after a stall** | 5.52 to 5.62 | 6.08 to 6.17 | 20 to 150 |
| 300 ms, with 3 auxiliary connections | 5.80 | 6.09 | 600 to 2,000 |
| 300 ms, with CUBIC in the kernel | 5.63 | 9.64 | 50 to 500 |

The first guess was that QUIC should have no congestion control above TCP's. That is as fast, but 8 kernel connections with BBR overrun a forwarder's uplink, which then drops
up to a third of its packets, those of its owner too. It also needed a flag in forwarded packets, because a source behind NAT cannot see the TCP link. With the filter, QUIC keeps the queue short and TCP is rarely the limit.

On UDP, a permanent filter lost 1% to 3% of the bytes in slow start. So it applies only after one acknowledgement has covered packets that were sent 40 ms apart.

## What remains

- The sender's kernel chooses the algorithm. Linux permits BBR without privileges only if its module is loaded; elsewhere 1% loss costs 1.7 times the time, as in the last row.
- A lost SYN cost 1 s, in one link of 50 at 1% loss (arithmetic). A second attempt now starts after 250 ms; that was not measured alone.

## The design at 47e6cf01

A TCP link delivers packets in order over one primary connection and, during a transfer, up to 7 auxiliary ones. The dialer opens those at the first
full-size QUIC packet, and they close 10 s after the last. On Linux all use BBR if the system permits it, and the primary one has segments of 1,160 B. After a link has failed, new ones have 536 B, which works on any path.

Each item starts with a big-endian u16:

| Value | Rest |
|---|---|
| Up to 1,232 | A packet of that length |
| 0x8000 | The number of the connection's next packet within the link, a u32. Otherwise a connection numbers its packets consecutively from 0. |
| 0x8001 | A random token of 16 B, by which auxiliary connections name the link |
| 0x8002 | Starts an auxiliary connection: the token, a u16 length and that much padding. The acceptor echoes the padding. Unless that is a single zero, the dialer confirms with one byte. |

Two auxiliary connections have the segment size of the primary one, and need no confirmation. Of the others, one pads to a full segment, and none is confirmed before its echo. A link closes if a connection in use fails, or a packet waits 4 s for an earlier one.
