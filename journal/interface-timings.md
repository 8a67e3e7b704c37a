# Time and memory of commands and endpoints

The question was whether anything that a user can call grows faster than its job.

Method: real processes, a release build from shortly before 1e3c929, and a new 5-peer loopback cluster on tmpfs for each
size. The records are random 10-column rows, all imported through the measured peer. Each cell is one run. The 32 cores
had a load average of about 60 to 90, so compare CPU times, which add the command and all 5 peers. Wall times are noisy.

## Commands

Cells are CPU ms / wall ms / peak resident MiB of the command.

| Command | 200 records | 20,000 | 200,000 | 2 million |
|---|--:|--:|--:|--:|
| `cluster up` | 28 / 201 / 12 | 29 / 209 / 12 | 28 / 198 / 13 | 28 / 220 / 13 |
| `cluster status` | 11 / 16 / 12 | 13 / 15 / 12 | 14 / 26 / 12 | 17 / 61 / 12 |
| `import --dry-run` | 28 / 44 / 14 | 246 / 190 / 16 | 2,306 / 1,350 / 25 | 22,221 / 16,692 / 136 |
| `import` | 61 / 78 / 14 | 2,249 / 1,122 / 32 | 25,201 / 9,921 / 66 | 244,972 / 106,782 / 135 |
| `import` (repeated) | 46 / 48 / 14 | 637 / 418 / 27 | 6,874 / 4,287 / 63 | 59,957 / 51,465 / 255 |
| `import` (rounded, skipped) | 38 / 42 / 14 | 1,242 / 854 / 37 | 10,964 / 9,487 / 79 | 130,532 / 62,522 / 375 |
| `import` (1 new row) | 40 / 54 / 15 | 317 / 323 / 24 | 2,644 / 2,545 / 56 | 31,417 / 18,497 / 147 |
| `export --format records` | 87 / 76 / 12 | 405 / 222 / 22 | 3,385 / 1,429 / 33 | 55,346 / 17,701 / 41 |
| `export --format jsonl` | 80 / 70 / 13 | 478 / 250 / 22 | 3,919 / 1,468 / 33 | 50,297 / 17,565 / 39 |
| `export --format csv` | 96 / 85 / 13 | 602 / 352 / 33 | 4,435 / 1,752 / 52 | 57,156 / 21,831 / 70 |
| `export` (no match) | 50 / 46 / 11 | 75 / 56 / 12 | 98 / 84 / 12 | 454 / 236 / 12 |
| `import` (backup) | 39 / 49 / 14 | 766 / 621 / 42 | 8,065 / 4,937 / 77 | 73,903 / 119,067 / 110 |
| `put` | 16 / 22 / 11 | 14 / 25 / 12 | 15 / 20 / 12 | 13 / 51 / 12 |
| `get` | 9 / 22 / 11 | 10 / 25 / 11 | 12 / 20 / 11 | 11 / 37 / 11 |
| `get` (absent) | 10 / 16 / 11 | 10 / 16 / 11 | 13 / 23 / 11 | 12 / 28 / 11 |
| `status` | 8 / 22 / 11 | 10 / 14 / 11 | 14 / 23 / 11 | 11 / 27 / 11 |
| `peers` | 11 / 19 / 12 | 11 / 24 / 12 | 12 / 26 / 11 | 11 / 33 / 12 |
| `coverage` | 8 / 18 / 11 | 8 / 15 / 11 | 11 / 21 / 11 | 11 / 114 / 11 |
| `sync` | 13 / 20 / 11 | 16 / 26 / 11 | 9 / 18 / 12 | 15 / 109 / 11 |
| `scrub` | 9 / 12 / 11 | 40 / 75 / 11 | 351 / 560 / 11 | 6,517 / 28,976 / 11 |
| `invite` | 11 / 17 / 11 | 11 / 15 / 10 | 13 / 20 / 11 | 9 / 40 / 11 |
| `open --print` | 9 / 24 / 11 | 9 / 15 / 11 | 10 / 18 / 11 | 9 / 55 / 10 |
| `completions bash` | 6 / 17 / 8 | 6 / 9 / 8 | 8 / 15 / 9 | 8 / 36 / 9 |
| `key export` | 8 / 20 / 9 | 7 / 14 / 9 | 8 / 16 / 9 | 7 / 38 / 9 |
| `key import` | 9 / 24 / 9 | 7 / 17 / 9 | 7 / 15 / 9 | 8 / 34 / 9 |
| `pause` | 10 / 12 / 11 | 12 / 18 / 11 | 13 / 19 / 11 | 11 / 22 / 11 |
| `resume` | 19 / 28 / 11 | 12 / 14 / 11 | 15 / 23 / 11 | 20 / 46 / 11 |
| `cluster stop` | 44 / 45 / 12 | 78 / 51 / 12 | 83 / 43 / 12 | 180 / 574 / 12 |
| `cluster start` | 32 / 47 / 12 | 41 / 63 / 12 | 41 / 67 / 12 | 62 / 297 / 13 |
| `leave` | 96 / 4,258 / 11 | 256 / 4,089 / 11 | 999 / 4,471 / 11 | 11,577 / 18,326 / 11 |
| `cluster down` | 38 / 39 / 9 | 50 / 82 / 9 | 117 / 157 / 9 | 635 / 1,289 / 9 |

The CPU time of `cluster` commands omits the peers that they start or stop, and that of `leave` omits the leaving peer. Before the upload, the importing peer
peaked at 152 and 322 MiB resident in the two largest sizes, the others at 53 and 137 MiB. `demo` and `relay` take no input of variable size, and are not in this run.

## Endpoints

Cells are CPU ms / wall ms.

| Request | 200 records | 20,000 | 200,000 | 2 million |
|---|--:|--:|--:|--:|
| `GET /v1/status` | 0.7 / 10 | 0.9 / 9 | 0.4 / 5 | 0.5 / 9 |
| `GET /v1/peers` | 0.4 / 1 | 1.1 / 1 | 0.3 / 1 | 0.3 / 1 |
| `GET /v1/coverage` | 0.7 / 1 | 0.9 / 1 | 0.4 / 1 | 0.3 / 1 |
| `GET /v1/regions` | 1.0 / 1 | 1.4 / 2 | 7.0 / 8 | 68.0 / 467 |
| `GET /v1/invite` | 0.7 / 1 | 1.0 / 6 | 0.4 / 1 | 0.8 / 12 |
| `GET /v1/local/ids` | 1.2 / 1 | 50.5 / 67 | 632.4 / 783 | 8,308.5 / 19,490 |
| `GET /v1/records` | 7.9 / 11 | 21.7 / 31 | 24.4 / 30 | 33.9 / 38 |
| `GET /v1/writes` | 1.1 / 2 | 28.1 / 36 | 43.5 / 63 | 64.9 / 82 |
| `GET /v1/writes?pending=true` | 0.4 / 1 | 1.3 / 2 | 6.1 / 11 | 69.3 / 91 |
| `GET /v1/records?until_us=0` | 4.3 / 2 | 8.7 / 8 | 45.2 / 25 | 442.1 / 284 |
| `GET /health` | 0.3 / 4 | 0.8 / 1 | 0.8 / 1 | 0.8 / 1 |
| `GET /metrics` | 0.3 / 1 | 0.8 / 7 | 0.6 / 1 | 1.0 / 1 |
| `GET /openapi.json` | 1.8 / 2 | 3.6 / 4 | 3.5 / 4 | 3.3 / 4 |
| `GET /` | 0.2 / 1 | 0.8 / 1 | 1.0 / 1 | 1.8 / 2 |
| `GET /v1/records?author=` | 7.2 / 8 | 228.3 / 170 | 3,171.2 / 2,081 | 1,579.5 / 2,057 |
| `POST /v1/records` | 4.4 / 3 | 5.3 / 5 | 5.6 / 4 | 14.6 / 20 |
| `GET /v1/records/{id}` | 0.7 / 4 | 0.4 / 1 | 0.6 / 5 | 0.4 / 7 |
| `GET /v1/writes/{id}` | 1.1 / 1 | 1.3 / 6 | 0.6 / 1 | 0.7 / 4 |
| `POST /v1/records/batch` | 2.3 / 2 | 43.7 / 61 | 377.3 / 536 | 809.1 / 1,074 |
| `POST /v1/sync` | 3.3 / 3 | 2.7 / 2 | 2.0 / 5 | 2.8 / 3 |
| `POST /v1/scrub` | 1.8 / 5 | 33.3 / 48 | 331.3 / 447 | 5,598.1 / 7,315 |
| `POST /v1/write-session` | 0.6 / 1 | 0.9 / 1 | 0.5 / 1 | 1.3 / 1 |
| `POST /v1/page-codes` | 0.6 / 1 | 0.4 / 1 | 0.5 / 1 | 0.7 / 5 |
| `POST /v1/page-sessions` | 0.8 / 1 | 0.5 / 1 | 0.3 / 0 | 0.7 / 1 |
| `POST /v1/uploads` | 1.3 / 1 | 13.5 / 21 | 109.4 / 113 | 823.2 / 776 |
| `POST /v1/uploads/{id}/import` (repeated, until it ends) | 24.0 / 31 | 1,024.5 / 588 | 8,938.8 / 5,946 | 94,252.6 / 86,420 |
| `GET /v1/uploads/{id}` | 0.2 / 1 | 0.2 / 1 | 0.6 / 1 | 0.5 / 4 |

The batch resubmits a tenth of the records, and at most 40,000.

## What grows

From 200,000 to 2 million records, CPU time grew at most 13-fold, except for a scrub (17 and 19-fold) and the export of records (16-fold). Each
is one run; [both were then fixed](#scrub-export-and-a-one-row-import). These calls cost in proportion to what is stored, not to their result:

- An import of one row reads every own record, at 13 to 16 µs and about 65 B each. That is the price of having no ledger; see
  [import-duplicates.md](import-duplicates.md). Requesting the next page while one is digested was tried: a repeated import of 200,000 rows took
  2.4, 3.8 and 3.9 s against 2.4, 4.7 and 2.7 s, and 20 MiB more, so it was reverted.
- A listing by author reads every record at every holder, because the index has no author. One page took 2 s at both large sizes.
- A listing by time, the pending writes and the region counts scan the index, at under 0.05 µs per record and peer.

## Scrub, export and a one-row import

Real processes, 4 peers on tmpfs, at a load average of 45 to 75. Each version alternated with the previous one, 3 runs each. Cells are CPU µs per
stored record, for the command and all peers.

| Command | Version | 200,000 records | 2 million |
|---|---|--:|--:|
| `scrub` | One index look-up per record | 1.8 to 2.2 | 2.4 to 3.0 |
| | One batched look-up per step | 1.5 to 1.8 | 1.8 to 2.0 |
| `export --format records` | One allocation per record read | 16.6 to 17.8 | 16.9 to 18.7 |
| | Reads share allocations of 64 KiB | 11.0 to 12.4 | 11.6 to 12.2 |
| `import --dry-run`, 1 row | One page at a time | 10.4 to 13.1 | 12.8 to 13.2, in 20 to 24 s |
| | 12 concurrent pages | 12.5 to 14.0 | 11.9 to 15.7, in 11 s |
| | Also shared allocations | 12.0 to 13.1 | 11.9 to 13.1, in 9.3 to 9.6 s |

- No algorithm was superlinear. At 2 million records, half of a scrub was cache misses in the index. Its second row also includes a faster leaf search.
- The export's 16-fold growth did not recur: the first repetition gave 10 to 13-fold. Its profile showed `malloc` and waits for the lock of the peer's single heap.
- Feeding the row digest's SipHash in blocks instead of characters gained nothing measurable, and was reverted.
- A one-row import still reads every own record. A row's digest depends on the columns and notations of the imported file, so no index of digests
  is valid for all files. A cache for the last set of columns was not built: it needs its own file and two API calls, and a fault in it would publish
  duplicates that cannot be deleted.

## Input past a limit

Each file went to `import --dry-run` under `prlimit --data=400000000`.

| Input | Result |
|---|---|
| A 5 GiB file, a 30 MB row, a 30 MB unclosed quote, 30,000 columns, 500,000 distinct JSON names, 100,000 nesting levels in JSON or `meta.xml`, 70 kB payloads, a ZIP with a 200 MB line, an oversized record in a backup | Each refused within 100 CPU-ms and 37 MiB |
| 5 million blank lines | Refused after 390 CPU-ms, 11 MiB |
| `meta.xml` with 44,000 fields | Refused after 4.7 CPU-s, because names were compared in pairs first; now 46 ms |
| Archive tables of 5 GB together | Not refused within 10 s, because sizes were added file by file; now 13 ms |
| 500 nested extensions with 30,000 locations | Exhausted the memory cap; now only the core's siblings are extensions, 19 MiB |
| `put /dev/zero`, `key import /dev/zero`, `cluster up --peers 10001` | Each refused within 12 CPU-ms |
| A declared 5 GiB payload, batch, upload, sync body or import options, to a peer capped at 1.5 GB | 413 within 0.01 s |
| The same as 2 GiB without a declared length | 413, read after all of it was sent; the peer survived |
| A batch of 4 million empty entries | 400 in 0.03 s |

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
