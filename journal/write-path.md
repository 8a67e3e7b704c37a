# The write path

A write must reach about 20 holders, and a handshake costs 11 kB and 2 ms per side. At 3,000 writes/s over 40,000
peers, each peer writes only once in 13 s, so handshakes dominate. An import is the opposite case: one peer sends
megabytes per second, and duplicates dominate. Small writes later moved to [datagrams](direct-writes.md).

Simulated figures come from `cargo run --release -p lumen-sim --example request_cost` (home links, 80 ms round trip,
0.075 requests per peer-second, one seed). Real ones come from the `write_throughput` example at 43fbcdb, which `lumen-bench import-export` replaced: 32 processes
with fsync, built without LTO, on 32 cores that other work kept at a load average of 70 and more.

## Delegated push

The coordinator could dial every holder, or pass unconnected holders to a connected one nearer on the ring. The first
is `plan_forwards` with its delegation branch disabled. Simulated, 200 peers, 900 writes; the costs include a background of
0.29 handshakes and 13.1 kB per write:

| Push | Handshakes per write | kB per write | p50 | p99 | 16 MiB batch |
|---|---|---|---|---|---|
| Dial every holder | 5.16 | 96.4 | 175 ms | 338 ms | 14.5 s |
| Delegate (chosen) | 0.47 | 41.3 | 176 ms | 338 ms | 9.7 s |

Latency is equal because the coordinator always reaches a quorum plus one machine directly. The author's uplink alone
needs 6.7 s for the batch. At 400 peers, fewer coordinators are already connected: p50 256 ms, p99 341 ms, 0.85 handshakes.
In the minute after 5% of them are killed, p99 is 650 ms. Larger rings were not measured here.

Collecting the acknowledgements of the push costs 4 more signature checks and usually shows 8 machines at once, so an
ordinary write needs no recheck, which would cost another look-up and handshake.

A quorum plus one is too few after a mass failure. In seed 1964083 at `1f11d07`, 8 of 13 peers stopped just before a batch of
20 records. Two online coordinators accepted it, but neither reached a third machine within 30 s, because a failed delegate's
targets got nothing. A forwarding peer now sends to those targets itself after 4 s without an acknowledgement.

## Hedging collapsed a saturated uplink

The first version (1cf60e7) hedged every request after a fixed delay and started with a 4 MiB window. Two simulations
failed: 24 MB/s offered to a 2.5 MB/s uplink left accepted writes pending after 30 s, and 3 MB over a 30 kB/s uplink was
not saved in 600 s.

| Change | Result |
|---|---|
| Start at 256 KiB, and delay hedges by the own backlog (a663da7) | Both still failed. On the slow link, holders timed out on several copies of each body. |
| Send a body over 8 KiB only after `Accepted`, and hedge it after 6 s (830e815) | Both still failed: the guess that hedges were the only cause was wrong. |
| Queue 4 windows instead of 8 | The overload case still failed, after saving 42 MB in 32 s. |
| Largest window 4 MiB instead of 8 (eef1461) | Every accepted write is saved within 30 s. |

In the overload case, saves ran at 2.2 MB/s for 10 s and then at about 1 MB/s, while a gossip round was open: gossip
fetched pending records from the author, over the same uplink. The simulated link is one queue without priorities, so at
30 kB/s those rounds delayed every write beyond its timeout. For a while the test used the peer's upload limit instead,
which hid the fault. Since 41d8ad1 rounds withhold pending writes, and both cases are tests. Simulated time to save 3 MB,
one seed; the link alone needs 104 s by arithmetic:

| 30 kB/s as | Gossip fetches the outbox | Pending writes withheld |
|---|---|---|
| The author's link | Over 600 s | 118 s |
| Every peer's upload limit, coordinators included | 317 s | 276 s |

## Batching delay

A busy author pauses 4 ms per page in flight, so that concurrent writes share requests, fsyncs and signatures. Real
processes, 64 clients posting single records to one peer, alternating runs at a load average near 120:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No delay | 214/s | 259/s | 250/s |
| Delay (chosen) | 413/s | 503/s | 644/s |

An idle author does not pause. One sequential client saw a mean of 13 ms per save.

## Bulk throughput

Four concurrent batches of 5,000 records of 425 B, on real processes. Each record was stored on about 25 of the 32 peers.

| Records | Load average | Saved per second | CPU of all processes, listing included |
|---|---|---|---|
| 100,000 | 70 | 11,815 | not measured |
| 300,000 | 100 to 120 | 8,207 | 234 s |
| 300,000 | 100 to 670 | 5,691 | 217 s |

By arithmetic, 0.75 ms of CPU per record allows about 42,000 records/s on 32 free cores. No run had the machine to itself.
