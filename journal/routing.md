# Iterative or recursive look-ups

## Problem

At 40,000 peers and 3,000 writes/s, a peer writes once in 13 s to a uniform address, so nearly every write needs an uncached
look-up. A save at p50 0.7 s leaves the look-up about 0.3 s at 80 ms round trips. A new connection costs 1.1 round trips,
11 kB and 2 ms of CPU per side. An open one costs 25 B/s, and a peer can afford about 24, of which links and sync take most.

Any peer whose known range contains the address can answer, so a look-up must land within about 28 peers of its target.

## Options

- **Iterative.** The asker contacts every hop. Table entries are only addresses, so the table can be wide: 32 cells per
  doubling of distance. Measured with and without one open connection into each eighth of the ring.
- **Recursive.** Each hop forwards over an open connection, and the reply retraces the path. No handshake, but only as many
  routes as connections. Built in commit 95e1a5a, without hedging; it also remains in the routing model.

## Model

`lumen-sim scale routing`, 100,000 look-ups. CPU is arithmetic: 4 ms per handshake and 0.06 ms per request, both sides together.

| Design | Far connections | 40,000: p50, p99 ms | Handshakes | CPU ms | 400,000: p50, p99 ms |
|---|---|---|---|---|---|
| Iterative | 0 | 336, 896 | 1.62 | 6.6 | 416, 1,216 |
| Iterative | 8 | 248, 728 | 1.08 | 4.4 | 416, 1,144 |
| Recursive | 8 | 480, 1,040 | 0 | 0.37 | 800, 1,680 |
| Recursive | 16 | 320, 640 | 0 | 0.25 | 480, 960 |
| Recursive | 32 | 240, 480 | 0 | 0.18 | 320, 640 |

The real code holds about 12 far connections rather than 8, because the two ends do not always choose the same one.

## Real code in the simulator

`lumen-sim scale membership --peers 2000 --join-seconds 30 --idle-minutes 3`, 1,960 look-ups. Handshakes and bytes include
the background traffic until the last look-up ended, which took longer in the recursive run.

| | Iterative (d3d26dc) | Recursive, 8 far connections (95e1a5a) |
|---|---|---|
| Latency: mean, p99, maximum | 0.14, 0.40, 0.48 s | 0.18, 0.40, 2.32 s |
| Handshakes | 0.71 | 0.13 |
| Bytes | 15.1 kB | 18.7 kB |
| Ends connected to a holder | 73% | 12% |
| Idle bytes per second | 1,099 | 1,668 |

The recursive idle figure is probably an artifact of the prototype: it dialed 4.8 connections per peer-minute against 1.4,
and the pool closes surplus connections sooner than the fingers were pinged.

## Decision

Iterative, with a connection per arc. Recursive routing needs 32 far connections to match its median, which is more than the
whole connection budget. Its CPU advantage is also smaller than the first table suggests. The write or read that follows needs
a connection to a holder anyway, and the iterative search aims slightly before the target, so its last hop often is one (64% of
look-ups end connected to a holder at 8,000 peers). Counting that connection, the 2,000-peer run needs 0.98 handshakes
iteratively and 1.01 recursively.

Recursive routing has the better p99 from 16 connections up, because an open connection rarely leads to a dead peer, while 9%
of the table's routes do. The estimate before measuring was 3%. Not tried: recursive forwarding with a direct reply from a holder.

## Arc connections removed

On real processes, the arc connections were 192 of an idle peer's 518 datagrams per minute, to save about 2 handshakes at 4.5
look-ups per minute. Commit 3f1c5a0 removed them, so the product is now the first row of the model's table. See
[datagram-budget.md](datagram-budget.md).

## Hops without handshakes

With [exchanges](exchanges.md), an iterative hop takes one round trip and no connection. The model then gives 160 ms at p50 and
720 ms at p99 for 40,000 peers, which is a lower median than recursive routing over 32 connections. Peers without a datagram path
remain at the first row.
