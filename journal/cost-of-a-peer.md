# What a peer costs, after all the cuts

[The profile](where-the-time-goes.md#among-40000-peers-87693004) said that machines were busy with overhead, so each peer got less to do. The changes and their own gains have entries:
[timers](idle-wake-ups.md), [datagrams](datagram-path.md), [the router](router-steady-cost.md), [membership](cost-of-membership.md), [reads](cost-of-a-read.md), [writes](cost-of-a-write-on-cold-caches.md) and [partitions](cost-of-a-partition.md).
**No target is met.** An idle peer costs a third instead of a fifth, and one at the design's load 0.6 instead of a third.

## Method

Real processes on a quiet machine with 32 AMD EPYC cores: release builds, three runs of each commit in alternation. 320 peers share 4 cores, 4 of 5 are behind a firewall, and their data is on a tmpfs.
After 45 s of settling come phases of 15 to 20 s. A request's cost is that of all peers without the idle rate, so it is noisy. Every request succeeded. Cells are CPU ms / packets.

At 317e9639, with the single-threaded scheduler and the own codec, both of which are undone:

| Run | Idle, per peer and s | Design load, per peer and s | Write | Hit | Miss | MB per peer |
|---|---|---|---|---|---|---|
| 69876ded, 1 | 1.233 / 3.607 | 1.586 / 5.339 | 10.122 / 25.975 | 0.918 / 3.947 | 3.398 / 15.835 | 3.3 |
| 69876ded, 2 | 1.101 / 3.410 | 1.666 / 5.321 | 9.637 / 25.910 | 1.219 / 5.689 | 3.611 / 18.780 | 3.3 |
| 69876ded, 3 | 1.073 / 3.607 | 1.655 / 5.411 | 10.018 / 25.104 | 0.860 / 3.558 | 3.292 / 15.928 | 3.2 |
| New, 1 | 0.358 / 1.834 | 0.983 / 4.619 | 8.406 / 30.750 | 2.499 / 13.430 | 2.809 / 15.369 | 3.1 |
| New, 2 | 0.341 / 1.825 | 0.947 / 4.611 | 8.337 / 31.098 | 2.502 / 14.145 | 2.565 / 15.599 | 3.1 |
| New, 3 | 0.344 / 1.780 | 0.963 / 4.512 | 7.449 / 32.273 | 2.571 / 14.070 | 2.102 / 15.835 | 3.0 |
| Ratio of medians | 0.31 / 0.51 | 0.58 / 0.86 | 0.83 / 1.20 | 2.73 / 3.56 | 0.75 / 0.98 | 0.94 |

At 9f2aae98, without them:

| Run | Idle, per peer and s | Design load, per peer and s | Write | Hit | Miss | MB per peer |
|---|---|---|---|---|---|---|
| 69876ded, 1 | 1.014 / 3.353 | 1.763 / 6.108 | 8.745 / 25.881 | 1.303 / 4.322 | 3.024 / 15.534 | 3.2 |
| 69876ded, 2 | 1.040 / 3.339 | 1.764 / 6.136 | 9.326 / 28.344 | 1.031 / 4.662 | 3.460 / 17.221 | 3.2 |
| 69876ded, 3 | 1.288 / 3.405 | 1.731 / 5.901 | 7.993 / 31.142 | 0.815 / 5.134 | 3.269 / 19.562 | 3.2 |
| New, 1 | 0.365 / 1.736 | 1.097 / 5.123 | 7.998 / 29.703 | 2.700 / 14.445 | 2.563 / 16.307 | 3.2 |
| New, 2 | 0.353 / 1.856 | 1.143 / 4.889 | 8.321 / 28.824 | 2.851 / 13.687 | 2.621 / 14.303 | 3.1 |
| New, 3 | 0.352 / 1.635 | 1.097 / 5.128 | 8.631 / 29.698 | 3.099 / 14.907 | 3.490 / 17.405 | 3.2 |
| Ratio of medians | 0.34 / 0.52 | 0.62 / 0.84 | 0.95 / 1.05 | 2.77 / 3.10 | 0.80 / 0.95 | 1.00 |

A hit costs 2.8 times as much because it now [needs a quorum](confirmed-reads.md), which 69876ded did not ask. A write's packets rose by up to a fifth. That is untraced; some are probably keep-alives that an idle peer no longer sends.

## A single catch-up is no slower

`lumen-bench catch-up` at 317e9639, beside those runs. Cells are the median of three runs' medians, their range, and the maximum. A timeout left 7 to 19 catch-ups per run of the small cases, and 2 or 3 of the large ones.

| Case | 69876ded | 317e9639 |
|---|---|---|
| `overnight` | 0.52 (0.52 to 0.53); 0.76 s | 0.54 (0.50 to 0.57); 0.75 s |
| `ordinary_week` | 0.74 (0.73 to 0.82); 1.16 s | 0.72 (0.72 to 0.73); 1.15 s |
| `peak_week` | 5.63 (5.58 to 5.94); 6.17 s | 5.60 (5.56 to 5.65); 5.89 s |
| `empty_disk` | 10.36 (10.27 to 10.40); 10.87 s | 10.54 (10.44 to 10.55); 10.67 s |

The new `empty_disk` lacks each run's third catch-up, which is the fastest. Over the first two, the medians are 10.58 and 10.52 s.

## What stands in the way

At the design's load a peer sends 5 packets/s and uses 1.1 ms/s: about 220 µs per packet, as the idle peer's 200. The cuts removed packets and wake-ups, but hardly the cost of one, and 69876ded had 290 to 310 µs.
The profile stays flat, [no allocator helps](allocators-and-linking.md), and huge pages gain nothing. With 80 processes per core, each wake-up probably starts with cold caches; these machines have no counters to show that.
What is left is the number of peers that a request wakes: about 24 copies per write, and a look-up and 4 or 5 voters per read. Writes are now over half of a peer's time, so the next gain is in how pushes travel.
