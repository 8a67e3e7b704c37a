# The targets of the catch-up

Real processes of 295053c0 on 32 virtual AMD EPYC cores without AVX-512, by [the usual method](../docs/performance.md#method). Every run checked every record.
Seven copies of the benchmark shared the machine and its disk, unless a row says otherwise. Times are in seconds, and bold figures miss their target.

| Target | | Runs | Median | p99 | Maximum | Runs over it | At 7c511f11 |
|---|---|---|---|---|---|---|---|
| `overnight` | 1.0 | 301 | 0.55 | 0.88 | 0.92 | 0 | p99 0.97 |
| `ordinary_week` | 1.2 | 301 | 0.78 | 1.15 | 1.22 | 1 | p99 1.18 |
| `peak_week` | 6.5 | 105 | 5.94 | **6.75** | 6.98 | 9 | 5.92; maximum 7.10 |
| The same with 4 copies | 6.5 | 100 | 5.55 | 6.30 | 6.59 | 1 | |
| `empty_disk` | 12 | 105 | 10.49 | **12.2** | 12.20 | 2 | 10.69; maximum 12.99 |
| 11 million records (7e339b5f) | 2.0 | 15 | About 1.2 | | 1.50 | 0 | 1.33; maximum 3.10 |
| `peak_week` on one core, beside 2 other benchmarks | 7 | 6 | **7.02** | | **7.49** | | 9.2, beside 6 |

| Target | | Result | At 7c511f11 |
|---|---|---|---|
| Link bytes per record: `peak_week`, `empty_disk` | 120 | 119.8 (**120.1** with 4 copies), 116.9 | 123, 120 |
| CPU time over the roofline, alone (5 runs); at fa00ee78 beside 5 copies (10 runs) | 1.3 | **1.43**; **1.53** | 1.35 |
| The rate over Kitsune2's, in 3 alternations | 25 | **21.9, 23.7, 21.3** | 20.2 |
| Peak memory: home links, loopback | 94 MiB | 90 and **95**; **100** | 92; 90 |
| The same with 11 million records | 552 MiB | 447 | 445 |
| Opening 11 million records: cold, without a snapshot | 0.7, 5 | [0.48 and 3.8](store-open-time.md), not measured again | |

In the runs with 11 million records, whose disk and cores were shared, opening took up to 0.94 s.

## By kind of peer and disturbance

Medians and maxima, with the number of runs. The target of the first three disturbances is 1.5 times that of the case, and every run met it. Few of them were without UDP.

| | `overnight` | `ordinary_week` | `peak_week` | `empty_disk` |
|---|---|---|---|---|
| Public | 0.55, 0.88 (61) | 0.75, 1.01 (61) | 5.89, 6.15 (21) | 10.42, 10.68 (21) |
| Port-restricted | 0.54, 0.92 (195) | 0.77, 1.11 (195) | 5.89, 6.71 (69) | 10.47, 10.86 (69) |
| Symmetric | 0.54, 0.71 (30) | 0.84, 1.14 (30) | 6.38, 6.75 (10) | 10.77, 10.92 (10) |
| No UDP | 0.78, 0.88 (15) | 1.03, 1.22 (15) | 6.53, 6.98 (5) | 11.96, 12.20 (5) |
| A holder killed at the start | 0.57, 0.88 (56) | 0.82, 1.15 (56) | 6.02, 6.69 (21) | 10.45, 11.96 (21) |
| 1% loss | 0.51, 0.73 (15) | 0.90, 1.71 (15) | 5.73, 6.27 (4) | 10.37, 12.66 (3) |
| A slow source | 0.53, 0.79 (15) | 0.95, 1.34 (15) | 5.61, 5.88 (4) | 10.73, 11.84 (3) |
| A source dies | 0.58, 1.24 (15) | 0.79, 1.22 (10) | 5.90, 6.67 (4) | 10.32, 12.08 (3) |
| Killed halfway | | 1.13, 1.14 (3) | 6.36, 6.49 (3) | |
| Four peers return at once | | 1.07, 1.15 (3) | 9.95, 10.45 (3) | |
| Equal counts (7e339b5f) | | 1.40, 1.48 (3) | | |
| The rows of five public tables | | | 5.28, 5.60 (5) | 9.59, 10.22 (5) |
| 1% loss, all without UDP (fa00ee78) | 0.86, 1.32 (14) | 1.25, 1.79 (4) | | |

The last row barely meets 1.8 s, and its path has not changed since [a run of 1.92 s](where-the-time-goes.md#the-full-tables-of-7c511f11). In the run of 1.79 s, two units stalled and were moved after 0.7 s, and one of the repeats took 0.5 s. So that target probably still fails in some runs.

## Against earlier versions

Each has its own wire format and benchmark, and the old ones are easier: 8 holders, a warm cache and one hop; 43fbcdb also has no NAT. Three groups of cores each ran the three versions in turn, beside 4 other copies.
No holder was killed, and no peer lacked UDP. The small cases of 7e339b5f ran beside the others instead of in turn, with both of those conditions. The cells are ranges, with the number of runs.

| | 43fbcdb | ab73845 | 7e339b5f |
|---|---|---|---|
| `overnight` | 0.64 to 1.08 (6) | 0.66 to 1.07 (3) | 0.47 to 1.17, mostly about 0.55 (112) |
| `ordinary_week` | 0.77 to 0.86 (6) | 0.93 to 1.30 (4) | 0.70 to 1.77, mostly about 0.74 (115) |
| `peak_week` | 8.32 to 8.68 (6) | 6.68 to 7.26 (5) | 5.50 to 5.67 (3) |
| `empty_disk` | 15.00 to 16.16 (6) | 11.89 to 13.00 (6) | 10.21 to 10.71 (6) |
| Link bytes per record of `empty_disk` | 176 | 133 | 117 |

## The misses

### The large cases

The roofline is 4 round trips and the downlink's time: 5.12 and 9.77 s. Without UDP the downlink carries 5% more, and the first records of the forwarded sources come after about 1 s. That gives about 6.1 and 11.0 s (arithmetic), so 6% and 9% remain for the end of the transfer.

Tried: [a queue of work units](work-unit-queue.md), which gained 0.2 to 0.4 s and 3 B in alternating runs; [other preemptions](small-catch-up-latency.md#the-end-of-a-forwarded-transfer); [equal shares of the downlink](link-shares.md); [several TCP connections](tcp-links.md); [columns](batch-columns.md) and [dictionaries](stream-dictionaries.md).

- **The shared machine.** During the 210 large runs, its host withheld 230 s of CPU time. So `peak_week` was repeated once with 4 copies, and 29 s withheld. Its median fell by 0.4 s, the 84 runs with direct paths took at most 5.70 s, and only one of 6 without UDP missed. `empty_disk` was not repeated.
- **Forwarded rates change.** Sources share their forwarders' uplinks, so a unit that was sized by its source's past rate can end 0.7 s late. Moving it costs 0.3 to 0.6 s. Both misses of `empty_disk` were without UDP.
- **Not built:** sending the initiator's latest timestamp saves one round trip of `peak_week`, and short hashes for keys about 0.1 s (arithmetic).

### One core, and the CPU ratios

One core needs 13.0 µs per record, and idles for about 0.5 s of round trips. [A cache of square roots and SHA-512 in AVX2 lanes](floating-point-lanes.md#three-further-options) saved 0.8 µs, and larger equations nothing. Beside 5 other copies it took 8.3 to 9.1 s,
so most of the difference from 7c511f11 is the quieter machine. Verification takes 6.5 µs, and no other function over 3%.

The ratio to the roofline got worse. The peer went from 14.0 to 12.6 µs, but the roofline, which has the same faster verification, from 10.3 to 8.8. The 3.8 µs between them are the index, its fingerprints, QUIC and the kernel, which the roofline leaves out. [The pipeline](catch-up-pipeline.md) has what was tried there.
Kitsune2 takes 25.8 s, so 25 times its rate means 1.03 s, and the 6.6 to 7.6 s of CPU time alone take 0.82 to 0.95 s of 8 cores.

### Memory

The peak on loopback rose by about 10 MiB. The cache explains 2.25. On one core, the queue added 7 MiB in 5 alternating runs; I did not find where. [Fewer batches in ingest](floating-point-lanes.md#result) would save about 4 MiB, for 7% more CPU time.

## The slowest small runs wait for the disk

Of the 12 slowest among 227 traced runs, 10 had lost 0.3 to 0.7 s in opening the store or in an fsync, and 2 processes had started 0.3 and 1 s late. They shared the disk with a copy that reads 4.7 GB after each run.
The earlier run of 3.10 s with 11 million records did not recur. It shared its disk with seven copies of the large cases, which is the likely cause, but it has no trace.
