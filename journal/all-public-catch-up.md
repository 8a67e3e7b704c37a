# Catch-up figures before the home network

The performance page as it stood at f7c349f. Every peer in these runs was public, and every remembered peer that was still online
had its address. The sources held the whole slice, and there were no other peers. [home-network.md](home-network.md) has what replaced them.

## Method

```sh
cargo build --release -p lumen -p lumen-bench
target/release/lumen-bench catch-up
```

Every figure is from real processes, unless it is marked as arithmetic. The benchmark runs one neighborhood: a slice of
1,000,000 records of about 400 B, 8 online sources, as many remembered peers that are gone, clocks up to 4 minutes off,
and 1.5 writes/s into the slice. The returning peer has 4 cores and a store that was copied from a running process. The time runs
from process start until the peer reports `complete`. Each run then checks every record against the writer's list.
Home links (20 Mbit/s up, 100 Mbit/s down, 80 ms round trip) are emulated per packet in a network namespace. As a check,
an empty disk fetched 400,000 records in 6.34 to 6.72 s on 9 separate machines with those link limits (5 runs), and in 6.35 to 6.94 s
in the emulation (4 runs).

The hardware is a 32-vCPU AMD EPYC virtual machine, in one of two conditions. **Quiet**: Zen 3, which has AVX2 but no AVX-512; nothing else runs, and data is on disk.
**Loaded**: Zen 5; other jobs keep the load average at 35 to 90, and data is on tmpfs, where fsync is free.

## Catch-up on home links

Commit 4224c04, `--case NAME --runs N`, pooled over 6 to 15 otherwise idle 8-core AMD EPYC virtual machines per case, each with its own
seed. In one run of five, a source is killed at the start and another returns.

| Case | Runs | Median | p99 | Target p99 | Maximum | Most duplicates | Peak memory |
|---|---|---|---|---|---|---|---|
| `overnight` | 312 | 0.62 s | 0.92 s | 2 s | 0.97 s | 0.14% | 48 MiB |
| `ordinary_week` | 312 | 0.71 s | 1.02 s | 3 s | 1.08 s | 0.00% | 52 MiB |
| `peak_week` | 308 | 7.78 s | 8.15 s | 10 s | 8.21 s | **1.1%** | 63 MiB |
| `empty_disk` | 315 | 14.82 s | 15.50 s | 18 s | 17.08 s | **2.9%** | 57 MiB |

Live writes accumulate between runs, so `overnight` lacked 512 to 897 records. No record check failed. The target for records
received twice is under 1%. Two runs missed it; all others were under 0.2%, and the total was 0.007%.

### Against the baseline

Commit ea79528 and the `baseline` tag alternated three times on the quiet 32-vCPU machine, each time with `--runs 2 --seed 177`, which gives
6 catch-ups per case and commit. Baseline figures are in parentheses. Ratios are medians, and memory is the maximum.

| Case | Missing records | Median, s | Range, s | Wire bytes / raw bytes | Discovery B per missing record | Peak MiB |
|---|---|---|---|---|---|---|
| `overnight` | 510 to 651 | 0.52 (0.70) | 0.46 to **89.11** (0.62 to 0.98) | 0.94 (1.91) | 12.7 (105) | 44 (71) |
| `ordinary_week` | 10,000 | 0.68 (1.01) | 0.66 to 0.87 (0.76 to 1.26) | 0.49 (0.72) | 5.1 (83) | 48 (85) |
| `peak_week` | 500,000 | 7.74 (8.36) | 7.60 to 7.92 (8.20 to 8.77) | 0.43 (0.47) | 0.65 (5.2) | 58 (181) |
| `empty_disk` | 1,000,000 | 14.82 (15.22) | 14.60 to 14.92 (15.12 to 15.46) | 0.43 (0.44) | 0.1 (1.0) | 54 (153) |

**One `overnight` catch-up took 89.11 s, against a target of 2 s.** The cause is unknown; the other five took 0.46 to 0.53 s,
and 329 further runs of that commit at most 0.94 s.
No run failed its record check or timed out. The two commits' ranges overlap in `overnight` and `ordinary_week`.
The host delayed the virtual CPUs during the third alternation. [journal/baseline.md](baseline.md) lists every time.

The target for wire bytes is 0.6 in both week cases. The first sync message left 174 to 190 ms after process start in 23 runs and after
**1.23 s** in the slow one, against a target of 300 ms. One record was received twice in the 24 runs, against a target of 1%.

The roofline is the downlink. By arithmetic, a compressed record with its packet headers takes 169 B, so the last two cases
need 6.8 s and 13.5 s for their bytes alone. The handshake, the neighborhood look-up, discovery and the cross-check
add at least 6 round trips, or 0.5 s, to every case. The cross-check takes 0.2 s longer if it finds a missed write.

## Catch-up on loopback, and against Kitsune2

```sh
scripts/compare-kitsune2
```

The script alternates `lumen-bench catch-up --unshaped --case peak_week --sources 4 --cores 8` with Kitsune2 0.5.3 at the best of 5 settings.
Both fetch the newer 500,000 of 1,000,000 records. Kitsune2 runs in one process, with no sockets, disk or signatures. The roofline is a loop that
decompresses, hashes, verifies, appends and fsyncs with the peer's own code, timed by the same command. The targets are 15 times
Kitsune2's rate and half of the roofline. Commit ea79528 on Zen 5, with data on disk and tests running on 2 other cores; each row is one repetition, and rates are records/s.

| Times, s | Median rate | Kitsune2 | Ratio | Roofline | Share of the roofline | CPU time | Peak memory |
|---|---|---|---|---|---|---|---|
| 0.81, 0.83, 0.86 | 604,000 | 19,200 | 31.4 | 1,511,000 | **0.40** | 4.7 s | 81 MiB |
| 0.81, 0.94, 0.94 | 534,000 | 19,300 | 27.7 | 1,109,000 | **0.48** | 5.4 s | 82 MiB |
| 0.95, 0.97, 1.07 | 517,000 | 19,200 | 26.9 | 1,126,000 | **0.46** | 5.7 s | 82 MiB |

The memory target is 48 MiB plus 48 B per record, which is 94 MiB here. Memory is anonymous resident memory on Linux with glibc.
These variations ran separately; `--compare BINARY` times other builds alternately against the same sources.

| Variation | Times, s | Roofline | Share of the roofline | Peak memory |
|---|---|---|---|---|
| Zen 3, quiet, commit fc58ec6, 9 runs: 19.7 to 23.6 times Kitsune2 | 1.08 to 1.37 | 660,000 to 785,000 | 0.56 to 0.58 | 83 MiB |
| That machine and commit, `--cores 1` | 7.46, 7.55, 8.50 | 93,000 | 0.71 | 68 MiB |
| The `baseline` tag, 6 runs | 4.06 to 5.34 | 424,000 to 466,000 | 0.22 to 0.28 | 448 MiB |

The Zen 5 machine usually misses half of the roofline. AVX-512 IFMA nearly doubles that loop's rate, but does not shorten start-up, discovery or indexing.

## A pair with 11 million records each

```sh
target/release/lumen-bench pair --records 11000000 --runs 2 --work-directory /dev/shm
```

Commit fc58ec6; quiet, on loopback and tmpfs, with one source and all cores. The stores are filled directly. Each run checks the
digest of the whole index and reads every fetched record.

| Missing records | Catch-up | Start to first sync message | Peak memory |
|---|---|---|---|
| 500 | 0.94, 0.94 s | 735, 776 ms | 432 MiB |
| 10,000 | 1.00, 1.02 s | 665, 714 ms | 437 MiB |
| 500,000 | 2.13, 2.81 s | 514, 670 ms | 474 MiB |

The source peaked at 539 MiB; the target is 552 MiB. A round in agreement on the open connection cost 149 to 249 B and took 1.3 to 2.8 ms,
including the API request.

With `--records 4000000 --case peak_week` (commit e1e0698, loaded), the target is 231 MiB. In two sets of runs the returning peer peaked
at up to 225 MiB, and the source at 209 and 232 MiB, which misses it.

## Disturbances

`lumen-bench catch-up --disturbance NAME --runs 3`, home links, commit 2066ad6. This section and the next ran on 12 reserved cores of the otherwise busy Zen 3 machine, with data
on tmpfs. `peak_week` has `--write-rate 50`. The target is twice the undisturbed time, or 1.3 times the bandwidth limit where that is higher.
The two bold runs miss it.

| Disturbance | `ordinary_week` | `peak_week` |
|---|---|---|
| None | 0.66, 0.67, 0.68 s | 7.86, 7.89, 7.91 s |
| The fastest source dies halfway | 0.82, 0.91, **1.41 s** | 8.25, 8.93, 9.12 s |
| One source is 20 times slower | 1.27, 1.27, **1.46 s** | 7.95, 8.10, 8.18 s |
| 1% packet loss | 0.73, 0.76, 0.80 s | 8.08, 8.19, 8.88 s |
| The peer is killed halfway | 1.07, 1.11, 1.12 s | 8.38, 8.40, 8.42 s |
| 4 of 12 peers return at once; one is timed | 0.84, 0.94, 0.94 s | 19.07, 19.31, 19.72 s |

By arithmetic, the sources' uplinks need 17.3 s to serve four `peak_week` returns.

### Write latency at a source

These are the writes of the `peak_week` runs above. At 50 writes/s, the author sends them through a coordinator. The target is twice the p99
without a catch-up, which was 194 ms. Second figures are from 3 more runs at commit 8fbd6d8, which has the current choice of coordinators.

| Disturbance | Writes | Median | p99 |
|---|---|---|---|
| None | 1,187 | 184 ms | 273 ms |
| The fastest source dies halfway | 1,300; 1,247 | 272; 269 ms | 383; **877 ms** |
| One source is 20 times slower | 1,212; 1,204 | 237; 220 ms | **785; 506 ms** |
| 4 of 12 peers return at once | 2,904 | 277 ms | 375 ms |

An author with at most 3 records in progress writes directly to the holders. At commit cf8144b, such writes had a p99 of 108 to 185 ms in these
four cases, against 116 ms.

Without heavy writes, at most 1 record per run was received twice. At 3,000 writes/s into the slice (`--write-rate 3000`),
one `peak_week` run took 9.13 s and received 177 records twice (0.04%).

## Other shapes

`lumen-bench catch-up --case peak_week --records 200000` with the options below: half of the slice is missing.
Home links, 3 runs each.

| Shape | Options | Median | Maximum | Wire bytes / raw bytes | Discovery B per missing record |
|---|---|---|---|---|---|
| Reference | | 2.08 s | 2.12 s | 0.43 | 0.8 |
| One timestamp for all records | `--timestamps single` | 2.07 s | 2.09 s | 0.42 | 1.2 |
| Only old history missing | `--timestamps old-missing` | 2.20 s | 2.20 s | 0.44 | 1.1 |
| Incompressible 100 B payloads | `--random-payload-bytes 100` | 2.47 s | 2.48 s | 1.05 | 1.3 |
| Incompressible 60 KiB payloads | `--records 2000 --random-payload-bytes 61440` | 6.29 s | 6.30 s | 1.06 | 8.1 |
| Rows of a GBIF export, repeated | `--payload-file FILE` | 1.82 s | 1.87 s | 0.27 | 0.8 |

With equal counts and different records (`--case ordinary_week --disturbance equal_counts`, 1,000,000 records), 10,000 differing records per side took
1.36 s, 20,000 took 4.14 s and 41,000 took 5.73 s, one run each. The returning peer also uploads its own records before it reports `complete`.
Memory peaked at **105 MiB**, against a target of 94.

A slice of 10,000,000 records with 10,000 missing (`--case ordinary_week --records 10000000 --sources 4 --random-payload-bytes 100`)
took 1.21 to 1.65 s in 6 runs at commit 8fbd6d8, while other jobs used some of those cores. Discovery cost the same 5.2 B per missing record as at 1,000,000.
The first sync message left after a median of 538 ms, and memory peaked at 404 MiB, against a target of 506 MiB.
