# The cost of the bug fixes after 0.3.0

A hit now needs a quorum: it takes twice as long, with 10 times the packets and 5 times the CPU time. The medians of the catch-up, imports and exports are at most 12% worse.
Three smaller costs may be real: 10% on a write's p99 among 60 peers and 9% on a GeoJSON export among 32, whose ranges do not overlap, and 16% on a miss's CPU time in the single run among 200. No other set-up confirms any of them.

These are release builds of 69876ded (0.3.0) and 23bc41f1, on a fresh virtual machine with 32 AMD EPYC cores. The latter had [two changes of the benchmark](#the-benchmarks-had-stopped-working). Cells are the median and the range.

## Catch-up and single requests

All of these ran at the same time, for both commits: four catch-up benchmarks on 20 cores, and eight networks for requests on the other 12.
The virtual cores waited 1,706 s for their host during 4,724 s of work. Both commits shared that load, so the comparison is better than the absolute times.

| Catch-up | Runs | 69876ded | 23bc41f1 | Ratio |
|---|---|---|---|---|
| `ordinary_week`, s | 40, 40 | 0.76 (0.69 to 1.21) | 0.79 (0.70 to 1.33) | 1.04 |
| Its CPU time, s | | 0.59 (0.47 to 0.78) | 0.62 (0.49 to 0.73) | 1.05 |
| `peak_week`, s | 37, 32 | 5.75 (5.56 to 6.38) | 5.70 (5.54 to 6.63) | 0.99 |
| Its CPU time, s | | 9.83 (9.45 to 10.66) | 9.88 (8.84 to 10.33) | 1.01 |

One `ordinary_week` of each commit exceeded 1.2 s, and one `peak_week` of 23bc41f1 exceeded 6.5 s. Link bytes per record and peak memory did not grow.
A timeout of 385 s ended all four benchmarks before their 20th `peak_week`. That 23bc41f1 finished fewer is untraced; its set-up has one more transfer.
Three copies of 69876ded alone, on another such machine, took 0.74 s (0.70 to 1.27) and 5.59 s (5.45 to 6.34), in 60 runs each.

Among 60 peers, each commit had 3 networks, with 600 writes, 1,000 hits and 600 misses in each. Among 200 it had one, with 600 writes, 225 hits and 225 misses. No request failed.
Packets and CPU time are those of all peers, less the idle rates. The 200 peers' hits directly follow the writes, and seem to include traffic of those.

| Request | Commit | Packets | CPU, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Hit, 60 peers | 69876ded | 1.6 (1.5 to 1.8) | 0.7 (0.7 to 0.8) | 83 | 95 (90 to 165) |
| | 23bc41f1 | 16.1 (15.7 to 16.4) | 3.6 (3.6 to 3.7) | 165 | 327 (257 to 328) |
| Miss, 60 peers | 69876ded | 17.5 (15.7 to 17.6) | 3.6 (3.0 to 3.6) | 166 | 253 (251 to 254) |
| | 23bc41f1 | 14.9 (14.8 to 15.0) | 3.0 (2.9 to 3.1) | 166 (165 to 166) | 251 (250 to 251) |
| Write, 60 peers | 69876ded | 21.6 (21.5 to 23.4) | 15.7 (15.2 to 16.5) | 194 (193 to 199) | 761 (728 to 765) |
| | 23bc41f1 | 23.4 (22.1 to 23.7) | 15.7 (15.2 to 16.2) | 192 (187 to 192) | 836 (823 to 874) |
| Hit, 200 peers | 69876ded | 17.1 | 4.4 | 165 | 257 |
| | 23bc41f1 | 25.9 | 4.4 | 247 | 492 |
| Miss, 200 peers | 69876ded | 11.0 | 6.1 | 256 | 495 |
| | 23bc41f1 | 11.4 | 7.1 | 258 | 502 |
| Write, 200 peers | 69876ded | 24.3 | 11.5 | 172 | 412 |
| | 23bc41f1 | 23.5 | 11.1 | 172 | 409 |

The first 225 writes among 200 peers, which the table omits, took 30.5 and 25.8 packets. Both commits beat the [earlier figures](cost-of-a-write.md#the-figures-at-47e6cf01) of a write and a miss, so that gain is not one of the fixes.

```sh
cargo build --release -p lumen -p lumen-bench && PATH=$PWD/target/release:$PATH
# Seeds 1 and 2 of each commit, with the first cores 0, 4, 8 and 12
taskset -c 0-19 lumen-bench catch-up --case ordinary_week,peak_week --runs 20 --seed 1 --first-core 0 --output runs.jsonl
# Seeds 1 to 3
TMPDIR=/dev/shm taskset -c 20-31 lumen-bench requests --seed 1 --peers 60 --settling-seconds 50 write:25@0 write:40@15 read:25@40 absent:15@40
TMPDIR=/dev/shm taskset -c 20-31 lumen-bench requests --peers 200 --settling-seconds 80 write:20@0 absent:15@15 write:15@15 write:40@15 read:15@15
```

## Import and export

The commits ran alternately, with nothing beside them. Each had 3 new clusters of 16 peers, and each cluster ran the eight exports twice.
The table has 200,000 rows of 7 columns with uniformly random values. Each filter matches about 1%, and both commits export the same number of rows.

| Command | Runs | 69876ded | 23bc41f1 | Ratio |
|---|---|---|---|---|
| `import`, s | 3 | 5.39 (5.02 to 5.67) | 5.28 (4.92 to 5.87) | 0.98 |
| `import --replace` of every row, s | 3 | 11.07 (11.03 to 12.33) | 10.97 (10.41 to 11.16) | 0.99 |
| JSON Lines, ms | 6 | 476 (369 to 602) | 483 (432 to 541) | 1.01 |
| CSV, ms | 6 | 695 (663 to 721) | 624 (610 to 697) | 0.90 |
| Parquet, ms | 6 | 860 (808 to 955) | 818 (696 to 974) | 0.95 |
| GeoJSON, ms | 6 | 834 (721 to 848) | 737 (684 to 868) | 0.88 |
| `--species`, ms | 3 | 339 (278 to 361) | 257 (247 to 288) | 0.76 |
| `--area`, ms | 3 | 334 (287 to 366) | 250 (244 to 262) | 0.75 |
| `--where` on a number, ms | 3 | 285 (258 to 360) | 244 (238 to 262) | 0.86 |
| `--range @date`, ms | 3 | 644 (323 to 755) | 341 (323 to 343) | 0.53 |
| The second export with each filter, ms | 12 | 75 (64 to 89) | 67 (59 to 71) | 0.89 |

The host delayed 69876ded more than 23bc41f1 (23 and 30 s against 9 to 12 s per cluster), so the ratios below 1 prove no gain.

```sh
lumen cluster up --peers 16 --data-dir net
time lumen --data-dir net/peer-1 import rows0.csv --dataset rows
time lumen --data-dir net/peer-2 export -o all.jsonl    # also .csv, .parquet and .geojson
time lumen --data-dir net/peer-2 export --species 'Ardea abensis' -o species.jsonl
time lumen --data-dir net/peer-2 export --area 4,50,6,52 -o area.jsonl
time lumen --data-dir net/peer-2 export --where individualCount=7 -o count.jsonl
time lumen --data-dir net/peer-2 export --range @date=2020-05-01..2020-05-31 -o date.jsonl
time lumen --data-dir net/peer-1 import rows1.csv --dataset rows --replace --yes
```

This writes the two tables:

```python
import random

for version in 0, 1:
    rng = random.Random(1)
    with open(f"rows{version}.csv", "w") as file:
        print("occurrenceID,scientificName,eventDate,decimalLatitude,decimalLongitude,individualCount,occurrenceRemarks", file=file)
        for index in range(200_000):
            species = f"Ardea {rng.choice('abcdefghij')}{rng.choice('abcdefghij')}ensis"
            date = f"{rng.randint(2015, 2024)}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"
            position = f"{rng.uniform(40, 60):.6f},{rng.uniform(0, 20):.6f}"
            print(f"o{index},{species},{date},{position},{rng.randint(1, 100)},note {version}", file=file)
```

`lumen-bench import-export --rows 200000`, with 32 peers, ran 3 times for 69876ded and f200981e alternately. It failed for the latter after these steps. Figures are thousands of rows per second, so more is better.

| Step | 69876ded | f200981e | Ratio |
|---|---|---|---|
| Import | 24.9 (22.0 to 25.1) | 22.3 (21.8 to 25.9) | 0.89 |
| JSON Lines | 322 (259 to 348) | 315 (271 to 388) | 0.98 |
| Records | 388 (352 to 402) | 400 (373 to 442) | 1.03 |
| CSV | 241 (213 to 248) | 237 (229 to 264) | 0.98 |
| Darwin Core Archive | 196 (184 to 198) | 203 (200 to 207) | 1.04 |
| GeoJSON | 202 (200 to 206) | 185 (184 to 194) | 0.92 |

## The benchmarks had stopped working

The first attempt, at f200981e, found two benchmarks that the fixes had broken unnoticed.

- `catch-up` starts its holders from copied stores, and a peer now refuses records without their network's ID. The founder now starts empty, and the other holders get a copy of its `network-id.state`.
- `import-export` passed `--range @date=0001..`, which 69876ded accepts and f200981e refused: a regression of the product. With `1900..` instead, for the measurement only, 23bc41f1 finished a run with 5,000 rows on 8 peers.

## Not measured

- The catch-up's p99, `overnight`, `empty_disk`, disturbances, and loopback, where CPU time is the limit.
- A catch-up or export in a store with many retractions. The benchmarks withdraw nothing before these, so every look-up of a retraction misses.
- Exports with a manifest or a cursor, withdrawals, and `lumen-bench queries`.
- Fsyncs, slow disks, relays, more than 200 peers, and commits after 23bc41f1.
