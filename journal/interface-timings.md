# Time and memory of commands and endpoints

The question was whether anything that a user can call grows faster than its job.

Method: real processes, a release build from shortly before 5ef8dc2, and a new 5-peer loopback cluster on tmpfs for each
size. The records are random 7-column rows, all imported through the measured peer. Each cell is one run. The 32 cores
had a load average of about 140 to 180, so compare CPU times, which add the command and all 5 peers. Wall times are noisy.

## Commands

Cells are CPU ms / wall ms / peak resident MiB of the command.

| Command | 200 records | 20,000 | 200,000 |
|---|--:|--:|--:|
| `cluster up` | 27 / 435 / 13 | 27 / 593 / 14 | 31 / 383 / 14 |
| `cluster status` | 12 / 55 / 13 | 11 / 107 / 12 | 10 / 45 / 13 |
| `import --dry-run` | 34 / 102 / 15 | 179 / 569 / 17 | 1,919 / 3,519 / 22 |
| `import` | 70 / 332 / 16 | 3,028 / 3,283 / 35 | 28,614 / 20,784 / 74 |
| `import` (repeated) | 31 / 246 / 15 | 411 / 760 / 27 | 3,966 / 9,904 / 45 |
| `import` (1 new row) | 34 / 268 / 15 | 220 / 408 / 24 | 2,350 / 4,648 / 39 |
| `export --format records` | 75 / 135 / 13 | 472 / 375 / 23 | 4,224 / 1,903 / 38 |
| `export --format jsonl` | 69 / 147 / 13 | 446 / 412 / 20 | 4,345 / 3,133 / 43 |
| `export --format csv` | 55 / 130 / 12 | 485 / 969 / 21 | 5,760 / 11,655 / 35 |
| `export` (no match) | 53 / 141 / 12 | 53 / 142 / 13 | 142 / 214 / 12 |
| `import` (backup) | 37 / 280 / 14 | 788 / 1,408 / 44 | 8,684 / 10,301 / 61 |
| `put` | 16 / 72 / 13 | 17 / 101 / 13 | 16 / 33 / 13 |
| `get` | 12 / 60 / 12 | 12 / 103 / 12 | 12 / 43 / 12 |
| `get` (absent) | 13 / 75 / 12 | 16 / 167 / 12 | 15 / 44 / 12 |
| `status` | 9 / 45 / 13 | 10 / 38 / 13 | 12 / 29 / 12 |
| `peers` | 10 / 27 / 12 | 10 / 135 / 12 | 12 / 34 / 12 |
| `coverage` | 11 / 42 / 12 | 11 / 108 / 11 | 16 / 37 / 12 |
| `sync` | 10 / 58 / 13 | 12 / 83 / 13 | 15 / 35 / 12 |
| `scrub` | 10 / 24 / 12 | 37 / 152 / 12 | 386 / 1,220 / 12 |
| `invite` | 9 / 23 / 12 | 12 / 167 / 12 | 16 / 30 / 12 |
| `open --print` | 10 / 132 / 11 | 9 / 48 / 12 | 10 / 24 / 11 |
| `key export` | 9 / 147 / 10 | 8 / 48 / 10 | 8 / 12 / 10 |
| `completions bash` | 9 / 60 / 9 | 11 / 53 / 10 | 10 / 19 / 10 |
| `pause` | 13 / 115 / 13 | 13 / 95 / 12 | 16 / 20 / 12 |
| `resume` | 19 / 36 / 12 | 15 / 101 / 12 | 15 / 18 / 12 |
| `leave` | 43 / 4,267 / 12 | 92 / 4,840 / 12 | 307 / 5,560 / 12 |
| `cluster stop` | 12 / 144 / 13 | 11 / 136 / 13 | 15 / 84 / 13 |
| `cluster start` | 11 / 137 / 13 | 13 / 151 / 13 | 20 / 206 / 13 |
| `cluster down` | 11 / 89 / 10 | 17 / 123 / 9 | 129 / 680 / 10 |

The CPU time of `cluster` commands omits the peers, and that of `leave` omits the leaving peer. The importing peer peaked
at 27, 59 and 85 MiB resident, the others at 26, 34 and 48 MiB. `demo --peers 16` took 27 s and 122 CPU-s in a dev build.
Not timed: `relay`, `key import`, `POST /v1/page-sessions`, and the import and status of an upload.

## Endpoints

Cells are CPU ms / wall ms.

| Request | 200 records | 20,000 | 200,000 |
|---|--:|--:|--:|
| `GET /v1/status` | 0.4 / 40 | 0.5 / 1 | 0.4 / 1 |
| `GET /v1/peers` | 0.5 / 31 | 0.3 / 1 | 0.4 / 1 |
| `GET /v1/coverage` | 0.6 / 1 | 0.9 / 5 | 0.4 / 1 |
| `GET /v1/regions` | 1.0 / 14 | 2.0 / 23 | 5.7 / 10 |
| `GET /v1/invite` | 0.6 / 28 | 0.4 / 1 | 0.3 / 1 |
| `GET /v1/local/ids` | 1.2 / 48 | 55.5 / 242 | 600.8 / 1,003 |
| `GET /v1/records` | 7.7 / 36 | 39.8 / 145 | 22.5 / 31 |
| `GET /v1/writes` | 2.0 / 31 | 31.4 / 167 | 37.2 / 70 |
| `GET /v1/writes?pending=true` | 0.9 / 10 | 1.3 / 35 | 8.9 / 13 |
| `GET /v1/records?until_us=0` | 4.7 / 34 | 8.7 / 32 | 37.4 / 49 |
| `GET /v1/records?author=` (no match) | 4.7 / 11 | 222.8 / 684 | 2,030.6 / 2,026 |
| `GET /health` | 0.6 / 3 | 0.2 / 1 | 4.3 / 4 |
| `GET /metrics` | 1.3 / 5 | 0.3 / 1 | 0.5 / 1 |
| `GET /openapi.json` | 3.8 / 11 | 3.0 / 10 | 3.0 / 8 |
| `GET /` | 0.8 / 13 | 0.4 / 1 | 0.7 / 1 |
| `POST /v1/records` | 5.4 / 21 | 4.1 / 11 | 6.6 / 17 |
| `GET /v1/records/{id}` | 0.8 / 1 | 1.1 / 17 | 1.0 / 8 |
| `GET /v1/writes/{id}` | 0.4 / 13 | 0.6 / 7 | 0.6 / 1 |
| `POST /v1/records/batch` (a tenth, resubmitted) | 1.9 / 9 | 58.5 / 353 | 445.0 / 747 |
| `POST /v1/sync` | 1.3 / 2 | 3.4 / 44 | 3.3 / 13 |
| `POST /v1/scrub` | 0.8 / 12 | 33.0 / 324 | 402.5 / 750 |
| `POST /v1/write-session` | 0.9 / 8 | 2.8 / 52 | 0.5 / 5 |
| `POST /v1/page-codes` | 0.5 / 15 | 1.4 / 9 | 0.2 / 1 |
| `POST /v1/uploads` | 1.2 / 20 | 14.5 / 155 | 120.4 / 165 |

## What grows

Ten times the records cost at most 12.2 times the CPU; `GET /health` at 200,000 is presumably background work of the
peers. Two calls cost in proportion to what is stored, not to their result. Neither was changed:

- An import of one row reads every own record, at 12 µs each. That is the price of having no ledger; see
  [import-duplicates.md](import-duplicates.md).
- A listing by author reads every record at every holder: 10 µs per record with 5 holders. The index has no author.

## Input past a limit

Each file went to `import --dry-run` under `prlimit --data=400000000`.

| Input | Result |
|---|---|
| A 5 GiB file, a 30 MB row, a 30 MB unclosed quote, 30,000 columns, 500,000 distinct JSON names, 100,000 nesting levels, a ZIP with a 200 MB line, a 700 kB line in `meta.xml`, an oversized record in a backup | Each refused within 40 CPU-ms and 21 MiB |
| 5 million blank lines | Refused after 330 CPU-ms, 15 MiB |
| `put /dev/zero`, `key import /dev/zero`, `cluster up --peers 10001` | Each refused within 0.11 s |
| A declared 5 GiB batch or upload; an endless payload, batch or sync body | 413 within 0.13 s; the peer had no memory cap |
| A batch of 4 million empty entries | 400 in 0.23 s |

## Import at the disk quota

A peer with a 20 MB quota and 15.3 MB of replicas imported 20,000 rows, 8.6 MB as records.

| Version | Result | Largest directory, sampled 5 times a second |
|---|---|---|
| Batches of 2 MiB | No row in 6 attempts: no batch fit, and the slice shrinks only for stored own records | 15.3 MB |
| Batches are halved until they fit, and wait for the handoff (39a5701) | Stalled at 17,718 rows: the reach ignored the receipts of own records | 18.0 MB |
| The reach also counts receipts | All rows saved in 79 s; the slice shrank to 12% of the ring | 18.0 MB |

## Other measurements

- Idle memory: 16 empty peers had 3.8 to 4.9 MiB of anonymous memory 2 minutes after joining. The maximum of 21 MiB among
  160 peers in [peer-process.md](peer-process.md) was not measured again at that size.
- `relay --peer-limit 100kB`, with 4 relay-only peers: an author saved 37 kB of payload per second, each payload on 3
  other peers. With a limit of 100 MB it saved 1,744 kB.
- Defaults in a network namespace (wildcard bind, OS machine ID, started with loopback only): peers joined once an
  interface appeared. A write was saved 12.9 s after the address changed, and 1.9 s after a 40 s outage ended with a new address.
