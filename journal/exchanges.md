# Short requests without connections

## Problem

A one-core machine with 40 peers sends about 1,500 datagrams/s at most. After [five reductions](datagram-budget.md) it still sent
350/s when idle and 880/s under normal load, and one ticket contact collapsed at 20 joins/s. Addresses are uniform, so nearly every
request goes to a new peer and pays for a handshake, acknowledgements and a close.

## Options

| Option | Outcome |
|---|---|
| Longer keep-alives | iroh 1.7 ignores a path keep-alive above 5 s and clamps the path's idle timeout to 15 s. |
| Leaner QUIC, with one-way pushes on open streams | Not built. A connection with one request needs at least 5 datagrams and 2 round trips, and each push an acknowledgement. The estimate was 85 datagrams per write, a gain of 2x where 3x was needed. |
| Recursive look-ups with a direct reply | Not built. The model needs 4.1 hops over 16 far connections, and those would cost about 4 datagrams per peer-second, judging by the removed arc connections. |
| 0-RTT | Needs an earlier connection to the same peer. |
| Encrypted requests in plain datagrams | Chosen: 2 datagrams and one round trip with any peer. |

iroh has no way to pass foreign datagrams through its socket, so exchanges need a second port. Deriving it from the listen port
kept the formats of tickets and contact files. The price is that a peer cannot announce that its port is blocked.

## Each change by itself

`lumen-bench requests --peers 160 write:30@0 write:20@12 read:20@12`: real processes at 80 ms, one run each, on a host at a load
average of 50 to 90. Request costs are differences from the idle rate.

| | Datagrams per idle peer-second | Idle CPU per peer | Per write | Per read | Write p50 |
|---|---|---|---|---|---|
| Before (3b1b30a) | 8.9 | 0.45% | 119 | Below the noise | 256 ms |
| Membership in exchanges (8e86eaa), and sync every 40 s (70b2d33) | 3.2 | 0.17% | 177 | 22 | 252 ms |
| Also writes, reads and sync probes (06cc4ed) | 1.0 | 0.09% | 31 | 3.3 | 87 ms |
| The same with every datagram port blocked | 6.9 | 0.28% | 179 | 64 | 256 ms |
| Blocked, and no path expected while all known ones are blocked | 7.4 | 0.41% | 154 | 9 | 254 ms |

The second row made writes dearer, because forwarding had used the links' connections. In the fourth, authors treated unknown
holders as reachable and dialed seven of them. A write on streams alone still costs more than before; the cause was not traced.

Heartbeat intervals did not change, and a killed peer leaves all simulated views in 21 s, against 20 s. In the model of 40,000 peers, a look-up fell from 336 to 160 ms at p50.

Holder replies also lost their signatures, which by arithmetic saves 2 datagrams and 35 verifications. They proved nothing: a
responder can omit peers and sign for invented ones, and an acknowledgement carries its own signature over the machine ID.

A joining peer used to dial every ticket contact. It now sends one query to one contact. In the simulation test, a single contact
with a third of a machine serves 100 joins/s. While the network doubles every 2 s, that contact's own view lags and it handles 17
datagrams per join, which saturates it; the joins still finish. Admission control and
longer tickets were therefore not built.

## Congestion collapse at a heal

`lumen-sim load --peers 300 --machines 100 --capacity 100 --unlimited-formation --join-seconds 60 --idle-seconds 60
--load-seconds 40 --returns 2 --healed-seconds 120`. Datagrams per peer-second in the 2 minutes after the heal:

| | All | Membership | Dials and keep-alives | Median machine queued for |
|---|---|---|---|---|
| First version | 119 | 94 | 19 | Over 390 s, when the run was stopped |
| Echoed clocks (b29cafe); pacing and one comparison at a time (bacd6a7) | 30 | 15 | 8.1 | 40 s |
| `Unsubscribe` (e0fed1a); bounded fallback dials (d1e9a0f) | 17 | 9.3 | 2.6 | 20 s |
| [Revival without refutations, and fewer probes](ring-merge.md) | 6.6 | 2.3 | 0.8 | 0 s |

The changes within a row were measured only together, and the write path and catch-up also changed between rows.

- Exchanges have no congestion window, and the first version relied on the queuing delay instead. But a reply after its timeout gave no
  sample, so the deeper the saturation, the less a peer saw of it. Retransmissions, hedges and fallback dials then sustained it.
- Each change of a view replaced links, and the old ones kept receiving pushes for 25 s. During formation, pacing cut membership
  datagrams from 13.8 to 7.2 per peer-second, and `Unsubscribe` to 6.0.
- During the partition, the bound on dials cut their column from 4.5 to 1.2.
- Pacing delays of up to 4 s, with a suspicion timeout to match, made 12 isolated peers notice their partition after more than 60 s in
  all 7 seeds. An unsaturated peer now waits at most 1 s (c816c53), which raised formation to 6.9.
- Pacing costs time: after 2,000 joins in 30 s, views are exact in 16 s instead of 2.4 s, and after a heal in 19 s instead of 5.6 s.

## Not solved

- **Peers with a relay** receive no exchanges, so a network behind NATs keeps the cost of streams. Using iroh's punched path would
  need access to its socket.
- **A partition of 28 s** heals while tombstones still need refutations. Membership then sends 21 datagrams per peer-second for a
  minute, the median machine is queued for about 30 s, and a quarter of that minute's writes fail. A forwarding tree would thin
  the flood, but a gap in it could keep a suspicion from its subject. Not built.
- **A request replayed after 10 s** runs again. Refusing it at a first contact needs a round trip or synchronized clocks.
- **The `transmute` of iroh's builder** stays: its setter still ignores the value 0, and no other public option reaches that field.
