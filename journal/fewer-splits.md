# Fewer splits of work units

## Problem

`peak_week` took 124 to 128 B per record on the link, against a target of 120. I expected to need [short author references](stream-dictionaries.md#what-remains).
But a peer that was limited by its core, and so preempted nothing, took 121 to 122 B. A trace showed the cause: 16 units on 10 sources end unevenly, and 5 to 8 units were then split into 4 to 8 parts each, while 7 sources still filled the downlink.
Each split discards the bytes in flight, and each part repeats discovery and the authors' keys.

## Options

Real processes with 18 holders, a port-restricted peer and a warm cache, on a loaded machine. The variants alternated, with 6 runs each.

| Variant | Seconds | B per record | Rounds |
|---|---|---|---|
| Before: 10 sources, a split below 8 busy ones, up to 8 parts | 5.88 to 6.15 | 126.2 to 130.5 | 54 to 73 |
| No splits | 5.77 to **7.30** | 122.0 to 123.5 | 21 to 24 |
| 2 parts | 5.78 to 6.18 | 125.0 to 128.0 | 24 to 29 |
| A split below 6 busy sources | 5.84 to 6.02 | 124.6 to 128.1 | 32 to 56 |
| 16 sources, below 6, 2 parts | 5.75 to 5.97 | 123.6 to 127.2 | 23 to 28 |
| 8 sources | 5.65 to 6.13 | 122.9 to 129.0 | 22 to 65 |
| 8 sources, below 5, 3 parts (kept) | 5.64 to 5.94 | 122.5 to 124.6 | 23 to 27 |

The kept code counts a forwarded source half, and splits the unit of a slow source as before. The price, by arithmetic: where all uplinks are too slow to fill the downlink, 8 sources take a quarter longer than 10.
All rows have connection IDs of 4 B instead of 8, which saves about 0.6 B (arithmetic).

## What remains

`peak_week` now takes 122 to 123 B, and loopback 119.6. By arithmetic that is 116 in a batch, 3 of packet headers, under 1 of discovery, and about 2 of acknowledgements.

| Not built | Gain, by arithmetic | Obstacle |
|---|---|---|
| Short author references | 4 to 5 B | The answer queues behind a stream's window, so 16 streams would hold 10 MB more, and memory is at its limit. |
| The receiver announces the keys that it has | 2 to 3 B | Two frames and a shared table |
| Numbers as differences from the same author's previous value | 1.5 B | Only for data like the corpus |
| Rarer acknowledgements | 1.3 B | noq 1.7 [panics with them](transfer-start.md), and is the latest version. |

## Against earlier versions

Real processes on 32 virtual AMD EPYC cores without AVX-512. The two old versions ran side by side, and alternated three times with 82d70b4b, which ran as 6 or 7 copies.
Each has its own wire format and benchmark, and the old benchmarks are easier: 8 holders, a warm cache and a join of one hop. 43fbcdb also has no NAT.
Cells give each alternation's median, then the maximum and the number of runs.

| Case | 43fbcdb | ab73845 | 82d70b4b |
|---|---|---|---|
| `overnight`, s | 0.71, 0.81, 0.71; 1.25 (15) | 0.72, 0.89, 0.82; 17.27 (15) | 0.55, 0.52, 0.52; 0.76 (48) |
| `ordinary_week`, s | 1.15, 0.85, 1.15; 1.40 (15) | 1.35, 0.95, 1.19; 1.39 (10) | 0.76, 0.75, 0.72; 0.89 (25) |
| `peak_week`, s | 8.33, 8.20, 8.52; 8.71 (6) | 6.45, 6.95, 6.46; 8.58 (6) | **7.00**, 5.76, 5.86; **7.37** (12) |
| `empty_disk`, s | 15.02, 15.08, 15.56; 15.57 (6) | 11.75, 15.99, 11.91; 15.99 (5) | 10.73, 10.49, 10.68; 10.91 (9) |
| `peak_week`, B per record | 184 to 187 | 135 to 137 | 122.1 to 123.2 |
| `empty_disk`, B per record | 175 to 176 | 131 to 136 | 118.9 to 119.8 |
| `peak_week` on one core, s | | | **10.48, 8.27, 8.60; 12.40** (10) |

During the first alternation of 82d70b4b, another copy built a slice of 11 million records, and the host withheld 325 s of CPU time.
A limit of 175 s cut several copies short, so the run in progress is missing: for ab73845 that includes every `ordinary_week` with a killed holder. Its 15 to 17 s in `overnight` are one run in five, as are its killed holders.
With the five public tables as payloads, `peak_week` took 114.5 B and `empty_disk` 109.8 B (2 runs each).
