# How the connections of a catch-up share the downlink

## Problem

With 18 holders, `peak_week` needed 49 to 81 rounds instead of about 25, and 126 to 130 B per record on the link for 116 B in a batch. Each preemption wastes the bytes in flight,
and its parts repeat their authors. Traces of real processes showed sources at 4,500 and at 13,000 records per second on equal links.

[The delay limit](source-latency.md) had one target delay and added one packet per round trip. In its equilibrium a connection's rate is one packet divided by the delay's excess over the target, which is about 1 ms.
So an error of 1 ms in a base round-trip time doubles a share (arithmetic).

## Changes

Figures are from [the scratch program](tcp-links.md#method), with 2 runs each. "Ends" are the times at which the 12 later of 14 equal downloads ended, behind a port-restricted NAT.

| Version | Ends |
|---|---|
| One target of 20 ms | 4.1 to 5.4 s |
| No target, and 24 packets per round trip | 4.7 to 5.3 s. Rejected: 8 downloads would queue 90 ms at one uplink (arithmetic). |
| A target that falls by 10 ms for each doubling of the rate, from 25 to 8 ms | Those behind NAT: 5.0 to 5.5 s. Kept. [An earlier attempt](pacing-headroom.md) with 8 sources had gained nothing. |

**BBR's drain.** In the traces the downlink fell to half at 5.7 s, when all connections entered ProbeRTT together. noq cannot disable that, and a larger window would keep BBR in that state.
So BBR restarts from the present window every 4.5 s, unless a burst was lost. 116 MB then took 10.34 to 10.47 s instead of 10.42 to 10.80 behind a symmetric NAT, and 10.94 to 11.00 instead of 11.11 without UDP.

**Lost bursts** now shrink the delay limit's window by their size. [The larger initial window](transfer-start.md) had raised the loss on other links than the reference:

| Link and download | Before the larger window | With it | Now |
|---|---|---|---|
| Downlink of 10 Mbit/s, 1.3 MB | 1.39 to 1.46 s, 1.66 bytes sent per byte | 1.55 to 1.88 s, 2.80 | 1.33 to 1.35 s, **2.03** |
| The same, 10 MB | 9.23 to 9.28 s, 1.33 | 9.15 to 9.27 s, 1.85 | 9.20 to 9.23 s, **1.45** |
| Queues of 10 ms, 1.3 MB | 0.89 to 1.06 s, 1.10 | 0.56 to 0.67 s, 1.31 | 0.50 to 0.59 s, **1.31** |
| The same, 80 MB | 7.29 to 7.31 s, 1.07 | 7.07 to 7.16 s, 1.13 | 7.05 to 7.08 s, 1.09 |

## What did not help

Real processes, `peak_week` with 18 holders, alternately, 4 runs per cell. The machine was loaded, and the build had no link-time optimization, so it used 10 to 13 s of CPU.

| Scheduler | Port-restricted | Symmetric | No UDP | B per record |
|---|---|---|---|---|
| Unchanged | 6.11 to 6.42 | 6.47 to 7.35 | 7.59 to 9.76 | 124 to 131 |
| 16 sources instead of 10 | 6.09 to 6.20 | 6.24 to 7.58 | 7.32 to 8.10 | 126 to 130 |
| Also: forwarded sources count half toward a full downlink, and TCP writes wait 3 ms for more packets | 6.06 to 6.25 | 6.55 to 7.96 | 7.16 to 8.10 | 127 to 134 |
| 16 sources, half for forwarded ones, earlier preemption and at most 4 parts | 6.10 to 6.16 | 6.82 to 7.52 | 7.96 to 9.10 | 129 to 142 |

In the run of 9.76 s the peer stopped reading for seconds, probably for its shared disk. None was kept: more preemption costs more than it balances. In an earlier network, before BBR's restart, the unchanged scheduler took 6.11 to 6.45 s (6 runs), 6.68 to 6.93 s (4) and 6.91 to 7.72 s (8).
That series was meant as the same comparison, but the benchmark renames its binaries, whose names selected the variants.

On TCP links, turns of 1 or 2 packets instead of 5 were slower (58 MB: 5.98 to 6.38 s against 5.83 to 5.91), and a stall filter that starts at 12 ms or is always on changed little.

## What stands in the way of 6.5 s without UDP

| Part | Seconds |
|---|---|
| Join, with two TCP handshakes | 0.45 to 0.55 |
| A forwarded dial and discovery, until the first records | 0.35 to 0.4 |
| Until the downlink is full, as lost time | About 0.25 |
| 63 MB at 11.7 MB/s: the TCP acknowledgements of QUIC's acknowledgements take 2% of the downlink (arithmetic) | 5.4 |
| The tail, in which a restarted unit needs 3 forwarded round trips | 0.4 to 1 |

In the slower network, the downlink carried only about 10 MB/s for seconds, although no forwarder's uplink was full. The scratch program does not show that, and its cause is not established.

## Result

Real processes with 18 holders and cold files, 3 runs per cell, with the other changes to the catch-up of that time. The load average was over 400, and the build had no link-time optimization.

| Case | No UDP | At 1% loss | Symmetric | At 1% loss |
|---|---|---|---|---|
| `overnight` | 0.98 to 1.10 s | 1.12 to 1.40 | 0.81 to 0.85 | 0.77 to **3.37** |
| `ordinary_week` | 1.17 to 1.25 | 1.34 to 1.66 | 0.94 to 0.96 | 1.08 to 1.27 |
| `empty_disk` | 11.93 to 13.23 | 12.86 to 13.87 | 11.15 to 11.33 | 11.39 to 11.75 |

`empty_disk` took 122.5 to 123.9 B per record on the link without loss. The run of 3.37 s was not traced.
