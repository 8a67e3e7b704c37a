# Import and export throughput

The targets on 32 peers and 32 cores are 20,000 rows/s for import and 100,000 records/s for export, with 1 million rows
in under 256 MiB. Figures are from real processes, with `lumen-bench import-export`, which checks every row.

## On a busy machine

1 million rows, 32 cores at a load average of 100 to 145 from other work, data on tmpfs, one run each:

| | 66e0195 | 7a33796 |
|---|---|---|
| Import, rows/s | 6,582 | 9,412 |
| CPU of the command and of all peers | 58 s, 535 s | 39 s, 537 s |
| Peak memory of the command and of its peer | 120 MiB, 433 MiB | 113 MiB, 168 MiB |
| Export as JSON Lines, records and CSV, records/s | 124,554; 155,049; 81,405 | 59,832; 114,410; 55,831 |
| CPU of all peers per export | 25 to 30 s | 28 to 29 s |
| Repeated import, rows/s and CPU of the command | 36,257; 45 s | 69,059; 17 s |

The imports got only 4 and 5.4 cores, so the rates mostly show the load; CPU times are comparable. Each record is
stored on about 26 peers at 20 µs per copy. In a holder's profile, signature verification is about 40% and the index 10%.
The peer's lower memory probably comes from the single malloc arena (913b6ee); it was not measured alone.

## Row digests

A repeated import spent 45 µs per row in the command. The guess was date parsing. The profile showed allocator locks and
thread wake-ups instead: 32 threads each allocated several strings per cell, in jobs of a few rows. Hashing without allocation,
in jobs of at least 256 rows, gave this for a dry run over 150,000 published rows (alternating runs against one peer, load average 127):

| | Wall time | CPU time |
|---|---|---|
| Before | 5.7, 6.7, 5.8 s | 10.5, 14.1, 9.8 s |
| After | 3.0, 3.6, 3.3 s | 3.1, 3.4, 3.1 s |

The two changes were not measured separately.

## Parallel CSV encoding did not help

A CSV export runs at about half the rate of a records export, and its conversion is on one thread. Commit 4bc4661 encoded the
rows in parallel. Rates vary twofold between runs, so each figure is the CSV rate over the records rate of the same run:

| Encoding | Three runs, not alternated |
|---|---|
| One thread | 0.54, 0.49, 0.47 |
| Parallel | 0.50, 0.52, 0.42 |

It was reverted. Both passes still read and hash every record on one thread, and the first also parses it.

## One parallel pass

The profile explains that result: encoding was a small part. The conversion took about 7 µs per record after the download had ended, and its largest
items were hashing each record in both passes and parsing it twice. Now the columns are collected during the download, and the one
remaining pass hashes, parses and encodes in parallel, while the calling thread reads and writes. These were not measured separately.

200,000 records on 5 peers, alternating runs at a load average of about 60. The two CSV files are identical.

| Export | Wall time | Rate over that of records |
|---|---|---|
| Records | 1.39, 1.47, 1.43 s | |
| CSV before | 2.79, 2.48, 2.18 s | 0.50, 0.59, 0.66 |
| CSV after (33f28c5) | 1.94, 1.79, 1.98 s | 0.72, 0.82, 0.72 |

## Figures of the whole benchmark

This imports 1 million rows into 32 peer processes, exports them at once through another peer, checks every row, and repeats
the import. It needs about 16 GB in `TMPDIR`. The figures are the range of 3 runs of real processes, on the disk of a 32-vCPU AMD EPYC
virtual machine (Zen 3) at commit 6eacadd. Before and after the runs, other work used 13 to 50% of its CPU time.

| Command | Rows per second | Target | Peak memory of the command | CPU time with all peers |
|---|---|---|---|---|
| `import` | 26,900 to 44,200 | 20,000 | 122 MiB | 339 to 382 s |
| `import`, repeated | 163,000 to 178,000 | | 134 MiB | 25 to 26 s |
| `export --format records` | 445,000 to 580,000 | 100,000 | 43 MiB | 19 to 20 s |
| `export --format jsonl` | 379,000 to 479,000 | 100,000 | 39 MiB | 21 to 35 s |
| `export --format csv` | 317,000 to 434,000 | 100,000 | 61 MiB | 25 to 27 s |

The importing peer peaked at 199 MiB.

Importing 10 million rows into 5 peers on tmpfs takes 300 s, with 628 MiB in the command and 1,159 MiB in its peer. At 200 B per CSV row, they need a
`--disk-quota` of just over the default 10 GB. One further row then takes 0.2 s and 18 MiB. These are single runs of real processes on
16 cores of a busy machine; the [journal](interface-timings.md#third-pass-with-10-million-records) has the method.

## The figures at 47e6cf01

```sh
cargo build --release -p lumen -p lumen-bench && target/release/lumen-bench import-export
```

This imports 1 million rows into 32 real peers, exports them through another peer and checks every row. It needs about 16 GB in `TMPDIR`.
The ranges cover 3 runs on a partly busy 32-core AMD EPYC virtual machine.

| Command | Rows per second | Target | Peak memory |
|---|---|---|---|
| `import` | 26,900 to 44,200 | 20,000 | 199 MiB in the peer |
| `import`, repeated | 163,000 to 178,000 | | |
| `export` as `records`, `jsonl` or `csv` | 317,000 to 580,000 | 100,000 | 61 MiB |

With `--peers 5 --rows 100000`, in 3 runs on that machine under heavy load, these took the following multiples of a time in the same run. The target is 2.

| Command | Multiple | Of |
|---|---|---|
| `dwca`, `geojson`, `--manifest`, `--from-manifest` | 1.0 to 1.4 | `csv` |
| `withdraw --dataset` | 0.9 to 1.1 | `import` |
| `import --replace` that changes every row | **2.2 to 2.4** | `import` |
| `--cursor` at once after every record was withdrawn or replaced | **2.7 to 21** | Its first run |
