# Round trips, CPU time and fsyncs of a write

Figures are from real processes without link-time optimization, on a machine with a load average of 50 to 90, unless they say otherwise.

## A look-up took a round trip too many

Among 4,000 peers, a read took 0.27 s at the median, which is 3 round trips. The reply of a look-up was meant to fit the 3 datagrams that an unvalidated address may get. But records had grown to 190 B with two introducers and the voters' fields,
and 34 to 38 of them took 6.2 to 7.7 kB. So the last hop needed an address validation and 7 datagrams.

The IDs of introducers repeat, and zstd brings the same replies to 3.0 to 3.5 kB (96 peers). That is still at the limit, so the query is now padded to 2 datagrams, for a reply of 4.4 kB. Narrower ranges would have saved that datagram, and doubled the requests of an import.
Among 4,000 peers, with other changes too, the median read went from 0.27 to 0.19 s and the median write from 0.40 to 0.30 s, in one run each.

The peer that has just answered is now the preferred coordinator, because it is known to be online. That was not measured by itself.

## An author as its own coordinator

The writes during `lumen-bench catch-up` had gone from one round trip to two, because a busy author always used a coordinator. An author that holds the record knows the voters as well as any coordinator.

| It coordinates if it is | Result in simulation |
|---|---|
| A holder | 18 datagrams per write at an author of 5 writes/s, where a test allows 15 |
| A holder with at most 2 writes/s | 35.1 packets per write, where a test allows 35. Each holder then pushes too rarely to fill a batch. |
| **A public one of those** | Both tests pass. |

In one run of that benchmark with a small slice, the median of 6 to 8 writes went from 169 to 92 ms. In a large ring an author is rarely a holder, so this gains nothing there.

## CPU time

40 peers on one core take 9 to 10.5 ms per write at 40 and 80 writes/s, and about 8 ms when saturated, before and after these changes. The target is 6 ms. Under a higher load of the machine it was 14 ms, with 360 system calls and 114 context switches per write.

| Share of that profile | |
|---|---|
| Parking and waking threads | 12% |
| The coordinator's fan-out, without signatures and sending | about 6% |
| Signatures: of records; of acknowledgements | 6%; 7% |
| Sending; receiving | 6%; 6% |
| Appends | 6% |
| The HTTP request | 6% |
| The allocator | 8% |

No part is large, and each runs with cold caches, because a write wakes about 12 processes. The coordinator no longer verifies signatures, which the author does anyway, nor lists the missing voters after each response.
Together they were under 6%, which is less than the noise of these runs. One worker thread instead of 4 made no difference. Only fewer peers per write would reach the target, and a quorum with one spare is already 6.

## One fsync per append

A write still takes about 21 fsyncs, because an append syncs the log and then `log.end`. No design was built, since none detects what two fsyncs do.

| Design | What it gives up |
|---|---|
| `log.end` is written and not synced | After a power loss, a truncation of the latest appends is unnoticed. |
| The same, with a preallocated log whose length is synced | Truncation is found. But after a power loss, damage in the last acknowledged append equals a torn write. |
| The length in the log's header, under the same fsync | The header can reach the disk before the data, so a power loss alone reports damage, and can cost a quorum. |
| A copy of the latest appends in `log.end`, which alone is synced | A truncated log is found or even repaired. But a power loss and an older `log.end` lose acknowledged records unnoticed, where today that file can be lost freely. Erasure must cover the copy too. |

One fsync makes one file durable, so after a power loss no other file can show that this one has gone back. The last design is the nearest, and would give about 11 fsyncs (arithmetic).
At 3 writes/s per core, it would save 30 fsyncs per second.

## The figures at 47e6cf01

`lumen-bench requests` starts real peers, with their data on a tmpfs for these tables, in the home network, without a relay. It sends
requests on schedule from Zipf-distributed authors and checks every result. Each table is one run on a 32-core virtual machine that also ran other work.
An address has about 23 holders. A network this small needs few look-ups; scale.md has latencies that include them.

### Latency and cost

```sh
lumen-bench requests --peers 200 --settling-seconds 80 write:20@0 absent:15@15 write:15@15 write:40@15 read:15@15
```

Packets and CPU time are those of all peers together, beyond their idle rate. That rate was still falling, so a miss has more packets than shown: 17 among 96 peers.
The build had no link-time optimization. `perf stat` counted 21 fsyncs per write, against a target of 12.

| Request | Count | Packets | CPU | p50 | p99 | Maximum | Target |
|---|---|---|---|---|---|---|---|
| Write | 600 | 28 | 16 ms | 0.17 s | 0.55 s | 0.95 s | 25 packets, 6 ms, p99 0.6 s |
| Read of an existing record | 225 | 9 | 5 ms | 0.17 s | 0.33 s | 0.34 s | p99 0.6 s |
| Read of an absent record | 225 | 13 | 8 ms | 0.33 s | 0.67 s | 0.77 s | 25 packets, 6 ms, p99 0.6 s |

An idle peer sends 0.7 kB/s on average, and a public one 1.6 kB/s, against targets of 1 and 5 kB/s. The busiest sends 3.8 kB/s.

```sh
lumen-bench requests --peers 96 --settling-seconds 50 write:5@0 write:25@7 kill:20@7 kill-public:30@7
```

| Writes right after | Count | p50 | p99 | Pending after 30 s |
|---|---|---|---|---|
| 4 peers die at once | 140 | 0.17 s | 0.78 s | 0 |
| Half of the public peers die too | 210 | 0.18 s | 6.9 s | 34, in ranges that lost their quorum |

Before voter quorums, a write through a peer that woke on another network took 0.48 s at the median, and at most 1.9 s (`--wake-ups 20`, after `kill-public`).

### A round in agreement

```sh
lumen-bench requests --peers 80 --settling-seconds 30 --rounds 4 write:20@10
```

The rounds run on an idle network between every two kinds of peer. The peer reports the payload that a round causes on all hops. The
links' count is an upper bound: it has every packet from or to either peer during the round.

| The responder's link | Rounds | Most reported | Target | At the links |
|---|---|---|---|---|
| Undisturbed | 64 | 1.2 kB | 2 kB | Median by pair of kinds 0.4 to 1.6 kB; at most 5.8 kB |
| 15% loss each way | 16 | 1.8 kB | 16 kB | At most 7.1 kB |
| Silent for 7 s | 16 | 5.1 kB | 16 kB | 35 to 175 kB, with all other peers' retries to the silent one |

### 40 peers on one core

```sh
lumen-bench requests --peers 40 --settling-seconds 30 --cores 0 write:8@0 write:15@40 write:15@80 write:15@120
```

The target is 80 writes/s. The links' emulation runs on other cores, and the data is on a tmpfs.

| Offered per second | Saved per second | Core in use | p50 | p99 |
|---|---|---|---|---|
| 40 | 40 | 41% | 0.17 s | 0.24 s |
| 80 | 80 | 87% | 0.20 s | 0.27 s |
| 120 | 97 | 100% | 0.63 s | 6.6 s |

The other writes are refused as `overloaded`. [The journal](cost-of-a-write.md) has what limits these.
`cargo run --release -p lumen-sim --example fault_schedule` simulates requests under faults.
