# Small writes without a coordinator

## Problem

With 40 peers on one core, normal load took 79% of it, and CPU time followed the datagram count. A write used a QUIC stream per
holder and relayed every holder's acknowledgement. At an 80 ms round trip that took about 130 datagrams, and an absent read
about 390. On loopback the same requests had measured 43 and 165, so `lumen-bench requests` now measures behind the link shaper.

## Options

The first three were only calculated, for 21 holders and without the look-up.

| Design | Datagrams | Other cost |
|---|---|---|
| A coordinator, 7 acknowledgements, and one-way frames on long-lived streams to the rest | About 55 | Open connections |
| The same, with batches that travel from neighbor to neighbor every 1.5 s | About 45 | One offline peer ends the chain |
| The same, every 4 s | About 35 | Holders differ for longer than rounds leave out arrivals, which slows catch-up |
| [Exchanges](../docs/protocol/transport.md#exchanges) from the author: 7 requests, and a notification to each other holder (chosen) | 28 | The author uploads every copy |

Batching on the wire was the first plan, and it gains little: a peer receives only 1.6 replicas per second, so a batch needs
seconds to fill. The chosen design also needs one round trip instead of two or three, and it waits for the fastest 3 of 7.

## Each change

Real processes by the method of [all-public-scale.md](all-public-scale.md). The three versions ran at the same time, each on
its own core, 3 times.

| Version | Write: datagrams | CPU, ms | p50, ms | p99, ms | Absent read: datagrams | CPU, ms |
|---|---|---|---|---|---|---|
| Coordinator on streams (3b1b30a) | 132, 132, 124 | 45, 33, 38 | 195, 280, 180 | 428, 624, 361 | 396, 398, 384 | 75, 91, 77 |
| Direct requests (the change of 6785ced, with membership still on streams) | 34, 32, 30 | 20, 16, 18 | 104, 138, 97 | 310, 449, 291 | 71, 49, 49 | 10, 1, 7 |
| Holders also store pushes in 1 s batches (062a34f, measured at 78c5c34) | 29, 29, 30 | 14, 17, 15 | 99, 122, 93 | 192, 260, 269 | 46, 46, 47 | 7, 7, 8 |

The middle row subtracts a large and varying idle rate. The last includes other work on membership and the store, so the batches
alone gain at most a sixth at this load, which is within the noise. The cost falls to 9 ms per write at 96 writes/s, where a batch has
more records. The core saturates near 100 writes/s instead of 25.

The remaining profile is flat: 19% task switches, 11% in `fdatasync`, and no symbol of the peer above 2%. An authenticated exchange
would need no signed acknowledgement, but the profile did not justify a second kind.

## Busy authors

Under one Zipf distribution over 40,000 peers, the top author takes 196 writes/s. By arithmetic, direct requests would put about
7,000 datagrams/s on a machine that handles 3,000. An author with more than 3 records in progress therefore sends one datagram to a
coordinator, which returns all acknowledgements in one response. In a simulation of 40,000 peers, the busiest machine then handled
1,481 datagrams/s, against 8,212 with streams.

In a partition of that simulation, before this change, the top author's writes apparently all stalled. By reading, slow look-ups shrank
its send window and used up its 96 attempts and 64 searches. Commit 78c5c34 addresses all three and has no measurement of its own: the stall did
not reproduce with 80 peers.

## Not solved

Peers that advertise a relay have no datagram path and still pay for a stream per holder.
