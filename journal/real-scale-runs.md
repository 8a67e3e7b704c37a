# Real runs after the datagram redesign

[all-public-scale.md](all-public-scale.md) has the last figures of these runs. This entry has what preceded them. All figures are from real processes, one run each.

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

## 1,000 machines with 40 peers each

Commit f8203e3 ran on 100 machines without a violation, and then with the same commands on 1,000. The run is too expensive to repeat,
so everything below comes from its summaries and from 10 s samples of each machine.

| Median machine | 100 machines | 1,000 machines |
|---|---|---|
| Datagrams/s sent: idle; under load | 40; 165 | 40; 183 |
| Core in use under load; of which the peers | 28%; 11% | 45%; 12% |
| Datagrams/s sent a minute after the heal | 203 | 324 |
| Write p50 before any fault | 0.17 s | 0.22 s |

A peer's own cost hardly grew. The rest is outside the peers: each machine has 999 tunnels. The founder's machine was expected to
limit the formation, but it sent only about 420 datagrams/s at 100 joins per second.

The simulation of 40,000 peers had predicted the steady state well (write p50 0.27 s, coverage 10 and 22.6 against 11 and 22.3).
It predicted none of the following, because it has no QUIC packets, one true clock, and no writes after the heal.

**57 rounds over 16,000 B.** All peers start a manual round 65 s after the load, one after another on each machine. No violation ended
within the first 6 s, 50 ended in the next 7 s, and most of those cost about 16,300 B. That is the usual 7,000 B plus 8 datagrams of 1,200 B, and QUIC's
fourth retransmission of a handshake is due at 6.75 s. Nothing like it occurred on 100 machines, whose links never stalled.

**One Durability violation.** The record was among the last of the run, and the first inspections start when the load ends.

| Seconds | Machine | Event |
|---|---|---|
| 609.983 | 945 | The client submits the record. |
| 610.297 | 945 | The response is `saved`. |
| 610.302 | 73 | An inspection of one replica starts. It lacks the record. |
| 615.415 | 73 | The next inspection has it, as does the last. |

An acknowledgement travels for at least 40 ms. Either the two system clocks differed by at least 46 ms, or the replica acknowledged
before it wrote. The machines' clocks are specified only to within tens of milliseconds, and the simulator, which inspects the
fsynced copies of every save, found no such case in 12.7 million saves of nearly the same code. The first explanation is likely, not proven. The checker
compared the two clocks exactly; it now uses a running holder's first inspection 100 ms after the save.

**The merge saturates the slowest tenth of the machines.** They reached 87% of the core plus 18% steal time. Of 1,240 `overloaded`
responses outside the partition, all but a few came in the 30 s after the heal. Catch-ups by start time:

| Seconds | Returns: count, p50, p99 | New peers: count, p50, maximum |
|---|---|---|
| 0 to 448 | 717, 1.11 s, 2.63 s | 254, 1.25 s, 13.5 s |
| 528 to 560, the merge | 49, 2.2 s, maximum 24 s | 15, 2.7 s, 10.7 s |
| 560 to the end | 273, 0.72 s, 5.3 s | 85, 1.0 s, 3.2 s |

**Three busy machines.** They still sent 460 to 530 datagrams/s when the median was 80. The first guess was that they hold the hot
keys; only one of them has a peer among the 25 nearest to any of the 5 hottest. Two grew steadily from the start of the load.
A routing table keeps the most recently seen peer of each cell, which could make a popular peer more popular. This is untested.
