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
