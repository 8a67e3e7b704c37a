# Real runs after the datagram redesign

[docs/scale.md](../docs/scale.md) has the current figures. This entry has what preceded them. All figures are from real processes, one run each.

## What a datagram costs outside the peer

The guess was that the way of adding delay changes the tunnels' cost. A small C program sent and received about 470 datagrams/s of
200 B on each of 4 one-core machines.

| Delay | Core in use | Of which the tunnel |
|---|---|---|
| None | 16 to 19% | 7 to 9% |
| 80 ms round trip within a site | 13 to 22% | 8 to 13% |
| 40 ms at each sender | 14 to 19% | 9 to 11% |

It does not. A datagram sent plus one received costs about 0.37 ms before a peer does anything, so only fewer datagrams could help.

## 100 machines with 40 peers each

[Exchanges](exchanges.md), [direct writes](direct-writes.md) and the [ring merge](ring-merge.md) ran together here; their entries
have the separate gains.

| | 1df738f | 9f0f2cd |
|---|---|---|
| Datagrams/s sent by the median machine: idle; under load | 350; 880 | 45; 165 |
| Write p99 | 2.2 s | 0.42 s |
| Convergence after the heal | 233 s | 28 s |
| Violations | 17 | 0 |

The peak is now the start of a partition: 830 to 870 datagrams/s for 40 s. The writes ended at the heal, so write latency during a
merge is unmeasured.

## Saturation

At 1487ac4, 4,000 peers joined through the founder's ticket within 120 s. The founder's machine peaked at 1,164 datagrams/s.

| Offered writes/s, 20 s each | 300 | 1,000 | 1,500 | 2,000 | 3,000 |
|---|---|---|---|---|---|
| Median core in use, with steal time | 25% | 43% | 57% | 71% | 87% |
| Datagrams/s sent | 146 | 365 | 546 | 699 | 967 |

The load was normal 20 s after the last step. A later step of 20,000 writes/s saturated the network until the run ended, and 7 machines
wrote no summary, so the checker did not judge this run. [overload.md](overload.md) has the cause.

An earlier attempt was void: the machines started after `--start-time`, so all peers joined while the rate rose to saturation. The
founder's machine then dropped 3,000 datagrams/s. Whether that network would have recovered is unknown.

## 1,000 processes on one host

The first run had 588 violations. Each peer sized its pools for all 32 cores, at up to 100 threads. When 490 peers restarted
at once, the host reached its limit of 32,768 threads, and about 130 peers exited, for 133 Availability violations.

The other 455 violations said that a record was missing from its author's disk. The test had not inspected the disk of a peer that
failed. A byte search found all 455 records in their authors' directories. The test now inspects such a disk, and `lumen cluster`
passes `--cores` to its peers (6e376a2).

That run also had no effective partition: its packet filter blocked the QUIC ports but not the datagram ports. The second run blocks both.
