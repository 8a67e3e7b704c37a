# Fitting 40 peers on one core

## Problem

Ten peers saturated a one-core virtual machine at 3 writes/s and 5 reads/s. Such a machine sends about 1,500 datagrams/s at
most, and its tunnel takes much of the core. A later profile of 40 peers under load was flat: 11% task switches, and no other
symbol above about 2%. Peer CPU follows the datagram count, at 0.3 to 0.4 ms each. So the work was to send fewer.

## Each change by itself

`scripts/count-datagrams LUMEN 96 5` of commit 3b1b30a: 96 real peers on loopback, on a host at a load average near 100. A temporary switch undid
one change at a time. One run each. Request costs are differences from the idle rate; identical read paths gave 8 to 26, so
differences under about 10 mean nothing.

| Datagrams per | Join | Idle peer-minute | Write | Read | Absent read |
|---|---|---|---|---|---|
| Before | 2,442 | 589 | 62 | 13 | 267 |
| Changes 1 to 4 | 2,217 | 326 | 49 | 20 | 184 |
| Without 1: read a stream's end before dropping it (2fdf7dd) | 2,286 | 363 | 66 | 8 | 217 |
| Without 2: close single-use connections after 3 s (daffe4e) | 2,281 | 396 | 48 | 26 | 238 |
| Without 3: no connection into each arc (3f1c5a0) | 2,389 | 518 | 44 | 22 | 186 |
| Without 4: `Accepted` only for the author (5d4018c) | 2,189 | 338 | 55 | 12 | 192 |
| 1 to 4, and one QUIC acknowledgement per 10 packets (rejected) | 2,084 | 326 | 58 | 22 | 202 |
| 1 to 4, and 5: no NAT traversal without a relay (916be9c) | 1,726 | 320 | 43 | 20 | 165 |

- **1** came from a packet trace: both ends of every request sent `STOP_SENDING`.
- **2 and 3** cost latency. In `lumen-sim load` at 1,000 peers, changes 2 to 4 raised the write p50 from 0.26 to 0.33 s, left
  the p99 at 0.59 s, and cut idle traffic from 1,185 to 786 B/s. The first version of 2 made requests 5 s apart dial 14 times
  instead of 2, so a quick redial now marks the connection as reused (feafa08).
- **The acknowledgement threshold** gained nothing clear, and one of about 580 peers with it panicked in noq's packet builder.
  noq 1.7.0 writes `ACK_FREQUENCY` without checking the remaining space, which is the likely cause. No run without it has panicked.
- **5**: iroh probes every connection, when it opens and, above 10 ms, every minute. Probes repeat after 15 ms with backoff, and
  each answer is padded to 1,200 B, so queuing multiplies them. One traced join sent 573 packets instead of 939. At 80 ms, a round
  with its handshake now costs 6.7 kB. iroh ignores the setting that disables this, so the code transmutes its builder and pins its
  version. A larger `initial_rtt` would also thin the probes, but delay a lost handshake by seconds. Networks with a relay gain
  nothing. A comparison at 80 ms on separate machines was void, because the founder limited the joins.

Two changes were made on reasoning alone and have no measurement of their own: rechecks are paced, and a saturated peer batches
membership pushes longer.

At 80 ms, a machine with 40 peers now sends 350 datagrams/s when idle, 880 at 3 writes/s and 1 read/s, and 1,050 while a peer
joins it every 6 s. That is about 175 per write with its third of a read, and 5,000 per join.

[exchanges.md](exchanges.md) has the next step, which removed the connections from short requests.

## What failed on 100 machines

1. **All 4,000 peers joined through the founder.** Its machine saturated within 30 s, and retries kept it so. About a fifth had
   not joined when the load began, and about 200 never did. Falling back to the founder only when no local peer had joined failed in the
   same way. Now each machine's first peer invites the others (1df738f). The product still has no admission control for joins.
2. **One late joiner took the whole ring as its slice and kept it.** A withdrawal waited for 4 visible complete holders, and
   a view ends after 256 peers. An early member that returns to a grown network gets stuck in the same way, which is now a test.
   The campaign could not find it, because it stops at 200 peers.
3. That run also had one Durability report: a replica acknowledged an address outside its sampled slice. Its disk had the record,
   and the next sample, 5 s later, showed the slice grown over it. Late sampling under saturation is the likely cause.
4. **44 machines with 40 peers each saturated while forming.** Views count machines, so they had about 140 peers instead of 100.
   A small probe of this density is therefore harder than the large run.

## Not solved

- **The merge.** It costs each simulated peer 22 handshakes and 1,700 frames, and all peers pay at once. Later
  [redesigned](ring-merge.md).
- **Membership pushes** are flooded over every link. By arithmetic, a forwarding tree would need about a third as many. Not built.
- **Overload spread over many authors** is never refused, and retries of the backlog compete with new writes. Later
  [controlled](overload.md).
- **An absent read** still dials every holder. Later [sent in datagrams](direct-writes.md).
