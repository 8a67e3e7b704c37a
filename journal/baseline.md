# The baseline

The tag `baseline` is commit 43fbcdb, the first version that ran the main job from start to finish. It has catch-up from many
sources, compressed batches, batch verification and group commit. It finds differences by narrowing and ID lists, without sketches.
Its reconciliation protocol and index snapshot differ from later ones, so each version is measured with its own sources.

Real processes on a quiet 32-vCPU machine, `lumen-bench catch-up`, medians of 3 runs that alternated with commit 4bae661.
The host delayed the virtual CPUs during the first three of the six runs.

| Case | Baseline | 4bae661 | Baseline wire bytes / raw bytes | Baseline peak MiB |
|---|---|---|---|---|
| `overnight` | 0.67 s | 0.64 s | 1.90 | 70 |
| `ordinary_week` | 1.15 s | 0.80 s | 0.72 | 82 |
| `peak_week` | 8.70 s | 8.04 s | 0.46 | 184 |
| `empty_disk` | 15.56 s | 15.18 s | 0.45 | 136 |

The baseline already met the four time targets, because the downlink limits the large cases. The difference for `overnight` is
within the noise. It missed three others: wire bytes in `ordinary_week` (0.6), memory (94 MiB), and half of the CPU roofline
on loopback, of which it reached a quarter. discovery-sketches.md and catch-up-memory.md record what closed those gaps.

## Against commit ea79528

Real processes on an otherwise idle 32-vCPU Zen 3 machine, with data on ext4. The two commits alternated three times, baseline first,
each time with `lumen-bench catch-up --runs 2 --seed 177`. All six invocations exited with status 0. Times are in seconds, in run order.

| Case | Commit | First alternation | Second | Third |
|---|---|---|---|---|
| `overnight` | Baseline | 0.616, 0.701 | 0.933, 0.981 | 0.705, 0.622 |
| `overnight` | ea79528 | **89.107**, 0.527 | 0.519, 0.521 | 0.463, 0.457 |
| `ordinary_week` | Baseline | 0.830, 0.761 | 0.808, 1.264 | 1.187, 1.185 |
| `ordinary_week` | ea79528 | 0.676, 0.679 | 0.664, 0.685 | 0.872, 0.691 |
| `peak_week` | Baseline | 8.196, 8.395 | 8.771, 8.328 | 8.552, 8.269 |
| `peak_week` | ea79528 | 7.917, 7.837 | 7.650, 7.875 | 7.618, 7.595 |
| `empty_disk` | Baseline | 15.261, 15.115 | 15.420, 15.174 | 15.127, 15.455 |
| `empty_disk` | ea79528 | 14.763, 14.596 | 14.851, 14.916 | 14.892, 14.795 |

The host measured each whole invocation, including the set-up and the sources.

| Measurement, s | Baseline | ea79528 |
|---|---|---|
| Wall time | 166, 163, 181 | 299, 163, 171 |
| CPU time | 648, 654, 720 | 524, 468, 544 |
| Time that the virtual CPUs waited for the host | 0.3, 7.1, 423 | 1.4, 3.4, 151 |

The median is 7% lower in `peak_week` and 3% lower in `empty_disk`, with disjoint ranges. It is 26% lower in `overnight` and 32% lower
in `ordinary_week`, but those ranges overlap.

### The catch-up that took 89 s

It was the first catch-up of the first invocation of ea79528, with 512 missing records. The first sync message left after 1.23 s
instead of 0.18 s. Wire bytes were 3.9 times the raw bytes instead of 0.9 to 1.0, and discovery cost 181 B per missing record instead
of 12 to 13. No record was received twice. The invocation took 128 to 136 s longer than the other two, so it also lost about 40 to 47 s
outside the timed catch-ups.

The cause is unknown, and the peers' logs were not kept. CPU contention on the host does not explain it: the virtual CPUs waited 1.4 s
in total. Disk latency was not measured, so neither a disk stall nor a fault in the peer is excluded. The two later invocations with
the same seed did not repeat it.

Two attempts did not reproduce it:

| Attempt at ea79528 | Catch-ups | Result |
|---|---|---|
| 8 new networks, 4 at a time on one busy machine | 320 | Median 0.72 s, p99 0.91 s, maximum 0.93 s |
| The same seed and alternation on another fresh machine, `overnight` only, with an fsync timed every 0.2 s | 9 | 0.44 to 0.65 s. No fsync took over 0.04 s. |

In the second attempt, the baseline took 0.98 to 1.12 s in 6 catch-ups. Its third invocation failed, and the error message was not kept.

## Commit aed4060 against the release f7c349f

Catch-up must be no slower than at f7c349f. Commit aed4060 is faster in three cases, with disjoint ranges.
**In `overnight` its median is 20 ms (3%) higher**, and the ranges overlap.

Real processes on an otherwise idle 32-vCPU AMD EPYC machine, in release builds. The two commits alternated three times, f7c349f first,
without a warm-up. The `lumen-bench` of aed4060 drove both, and every peer of an invocation ran the measured binary.

```sh
cases=overnight,ordinary_week,peak_week,empty_disk
lumen-bench catch-up --all-public --binary PATH --seed 177 --kind port_restricted --runs 1 \
  --case $cases,$cases,overnight,ordinary_week --output runs.jsonl
```

With `--all-public` no peer is behind NAT, so `--kind` only selects the four returning peers that take turns. Repeating the cases shares
one set-up of the corpus. With `--runs 1`, no source is replaced during a catch-up. All 60 catch-ups passed their record check.
Times are in seconds, in run order.

| Case | Commit | First alternation | Second | Third |
|---|---|---|---|---|
| `overnight` | f7c349f | 0.545, 0.624, 0.699 | 0.614, 0.624, 0.722 | 0.634, 0.627, 0.643 |
| `overnight` | aed4060 | 0.643, 0.716, 0.777 | 0.645, 0.639, 0.696 | 0.629, 0.647, 0.954 |
| `ordinary_week` | f7c349f | 1.086, 1.059, 1.068 | 0.898, 1.072, 0.951 | 1.080, 0.968, 0.974 |
| `ordinary_week` | aed4060 | 0.859, 0.859, 0.860 | 0.865, 0.864, 0.867 | 0.863, 0.862, 0.836 |
| `peak_week` | f7c349f | 9.896, 12.638 | 10.298, 11.639 | 10.230, 9.217 |
| `peak_week` | aed4060 | 7.934, 8.073 | 7.712, 7.712 | 8.065, 8.059 |
| `empty_disk` | f7c349f | 16.170, 18.304 | 16.008, 26.717 | 17.980, 18.505 |
| `empty_disk` | aed4060 | 14.896, 14.766 | 14.598, 14.919 | 15.020, 14.919 |

| Case | f7c349f: median (range) | aed4060: median (range) | Change | Ranges | Returning peer's median CPU time: f7c349f, aed4060 |
|---|---|---|---|---|---|
| `overnight` | 0.63 s (0.55 to 0.72) | 0.65 s (0.63 to 0.95) | **+3%** | Overlap | 0.23, 0.29 s |
| `ordinary_week` | 1.06 s (0.90 to 1.09) | 0.86 s (0.84 to 0.87) | -19% | Disjoint | 0.51, 0.58 s |
| `peak_week` | 10.26 s (9.22 to 12.64) | 8.00 s (7.71 to 8.07) | -22% | Disjoint | 11.2, 12.6 s |
| `empty_disk` | 18.14 s (16.01 to 26.72) | 14.91 s (14.60 to 15.02) | -18% | Disjoint | 21.3, 23.5 s |

The host measured each whole invocation, including the set-up and the sources.

| Measurement, s | f7c349f | aed4060 |
|---|---|---|
| Wall time | 185, 175, 167 | 158, 168, 159 |
| CPU time | 298, 305, 282 | 278, 309, 287 |
| Time that the virtual CPUs waited for the host | 0.2, 17, 27 | 0.5, 27, 0.7 |

In `overnight`, aed4060 was slower in 7 of the 9 pairs with the same alternation and index, and its mean is 0.71 s against 0.64 s.
Nine runs neither establish nor exclude a small regression. The cause is unknown. The first sync message left at a median of 273 ms
against 267 ms, so most of the difference arises later. The returning peer used 60 ms more CPU time, about the same number of bytes, and
received no record twice. The run of 0.954 s differs from the others in none of these measurements.

The gain in the two large cases probably depends on the population. f7c349f counts the 24 peers that hold almost nothing as sources, and it took
7.8 s for `peak_week` without them: see [home-network.md](home-network.md).
