# Time and memory of commands and endpoints

The question was whether anything that a user can call grows faster than its job. The [second pass](#second-pass-on-a-disk) has the latest figures up to 2 million records, and
the [third](#third-pass-with-10-million-records) those for 10 million.

Method of the first pass: real processes, a release build from shortly before 1e3c929, and a new 5-peer loopback cluster on tmpfs for each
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
  duplicates that cannot be deleted. [A cache of another form](import-cache.md) was built later.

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

## Second pass, on a disk

The same method with new random rows, with the crate `lumen` of 2af3a21. The 5 peers have `--cores 4` and store on ext4 with fsync; the input and
temporary files are on tmpfs, and the command has 4 compute threads. The load average was 15 to 25, and rose to 89 in the largest size. Each cell is one
run, and every row after the 1,000 new rows sees those too.

Cells are CPU ms / wall ms / peak resident MiB of the command.

| Command | 200 records | 20,000 | 200,000 | 2 million |
|---|--:|--:|--:|--:|
| `cluster up` | 244 / 208 / 17 | 254 / 208 / 17 | 267 / 212 / 18 | 237 / 209 / 17 |
| `cluster status` | 15 / 10 / 15 | 16 / 11 / 15 | 15 / 10 / 16 | 15 / 10 / 15 |
| `import --dry-run` | 37 / 19 / 18 | 315 / 143 / 20 | 2,250 / 1,043 / 29 | 26,470 / 11,628 / 139 |
| `import` | 95 / 51 / 19 | 2,860 / 507 / 39 | 28,143 / 3,945 / 61 | 322,478 / 47,015 / 140 |
| `import` (1 new row) | 35 / 21 / 19 | 39 / 22 / 17 | 58 / 29 / 20 | 196 / 71 / 21 |
| `import` (1,000 new rows) | 226 / 105 / 20 | 199 / 117 / 19 | 220 / 127 / 21 | 391 / 192 / 22 |
| `import` (repeated) | 61 / 30 / 18 | 722 / 234 / 30 | 6,746 / 2,197 / 54 | 72,190 / 23,139 / 240 |
| `import` (rounded, skipped) | 87 / 46 / 18 | 1,393 / 399 / 38 | 11,968 / 3,377 / 80 | 134,989 / 41,519 / 400 |
| `export --format records` | 113 / 25 / 16 | 420 / 74 / 25 | 3,312 / 479 / 41 | 27,530 / 7,955 / 45 |
| `export --format jsonl` | 123 / 26 / 16 | 459 / 92 / 27 | 3,375 / 440 / 36 | 28,113 / 6,144 / 41 |
| `export --format csv` | 129 / 29 / 17 | 563 / 121 / 37 | 4,358 / 659 / 47 | 34,090 / 6,333 / 58 |
| `export --output` | 120 / 24 / 16 | 422 / 77 / 26 | 3,141 / 405 / 38 | 23,881 / 5,279 / 51 |
| `export` (no match) | 74 / 19 / 15 | 85 / 19 / 15 | 130 / 24 / 15 | 335 / 53 / 15 |
| `import` (backup) | 59 / 44 / 20 | 980 / 410 / 45 | 11,263 / 4,331 / 59 | 102,584 / 50,787 / 66 |
| `put` | 17 / 13 / 15 | 17 / 14 / 16 | 19 / 15 / 16 | 15 / 18 / 16 |
| `put` (64 KiB) | 30 / 20 / 16 | 37 / 21 / 16 | 30 / 20 / 16 | 32 / 30 / 16 |
| `get` | 11 / 10 / 15 | 10 / 9 / 15 | 11 / 9 / 15 | 11 / 12 / 15 |
| `get` (64 KiB) | 12 / 10 / 15 | 12 / 10 / 15 | 10 / 10 / 15 | 14 / 21 / 15 |
| `get` (absent) | 10 / 8 / 14 | 12 / 9 / 15 | 14 / 11 / 15 | 11 / 14 / 15 |
| `status` | 10 / 9 / 15 | 10 / 9 / 15 | 11 / 10 / 15 | 10 / 10 / 15 |
| `peers` | 10 / 8 / 15 | 10 / 9 / 15 | 11 / 10 / 15 | 9 / 9 / 15 |
| `coverage` | 10 / 9 / 15 | 11 / 9 / 15 | 10 / 9 / 14 | 10 / 9 / 15 |
| `sync` | 13 / 10 / 15 | 13 / 11 / 16 | 12 / 11 / 15 | 11 / 11 / 15 |
| `scrub` | 12 / 11 / 15 | 41 / 39 / 15 | 327 / 326 / 15 | 3,681 / 3,877 / 14 |
| `invite` | 9 / 8 / 15 | 10 / 9 / 15 | 8 / 7 / 15 | 11 / 16 / 15 |
| `open --print` | 10 / 8 / 15 | 10 / 8 / 15 | 10 / 9 / 15 | 11 / 23 / 15 |
| `completions bash` | 10 / 9 / 10 | 9 / 9 / 10 | 9 / 9 / 11 | 9 / 9 / 10 |
| `key export` | 9 / 8 / 12 | 7 / 7 / 12 | 8 / 8 / 12 | 7 / 10 / 12 |
| `key import` | 10 / 11 / 11 | 10 / 10 / 12 | 9 / 10 / 12 | 11 / 15 / 12 |
| `pause` | 14 / 9 / 15 | 14 / 9 / 15 | 17 / 12 / 15 | 10 / 7 / 15 |
| `resume` | 18 / 9 / 15 | 19 / 9 / 15 | 22 / 9 / 15 | 14 / 9 / 15 |
| `cluster stop` | 62 / 20 / 15 | 81 / 23 / 15 | 110 / 40 / 15 | 207 / 161 / 15 |
| `cluster start` | 86 / 28 / 17 | 98 / 33 / 17 | 124 / 48 / 17 | 164 / 116 / 17 |
| `leave` | 157 / 4,249 / 14 | 284 / 4,249 / 15 | 1,342 / 4,659 / 14 | 8,618 / 8,541 / 15 |
| `cluster down` | 16 / 32 / 11 | 26 / 56 / 11 | 88 / 225 / 11 | 485 / 1,066 / 11 |

Here the memory is the serving peer's peak during the request. The batch resubmits a tenth of the records, and at most 30,000. The
look-up has 1,000 IDs, and the uploaded file is already published.

| Request | 200 records | 20,000 | 200,000 | 2 million |
|---|--:|--:|--:|--:|
| `GET /v1/status` | 0.6 / 3 / 42 | 0.6 / 3 / 57 | 0.7 / 4 / 84 | 0.4 / 4 / 279 |
| `GET /v1/peers` | 0.5 / 1 / 42 | 0.4 / 1 / 57 | 0.4 / 1 / 84 | 0.2 / 1 / 279 |
| `GET /v1/coverage` | 0.3 / 1 / 42 | 0.4 / 1 / 57 | 0.4 / 1 / 84 | 0.3 / 1 / 279 |
| `GET /v1/regions` | 0.5 / 1 / 42 | 1.2 / 2 / 57 | 5.9 / 7 / 84 | 48.5 / 53 / 279 |
| `GET /v1/invite` | 0.3 / 1 / 42 | 0.3 / 1 / 57 | 0.4 / 1 / 84 | 0.4 / 1 / 279 |
| `GET /v1/local/ids` | 2.4 / 3 / 42 | 46.5 / 27 / 57 | 666 / 352 / 84 | 7,106 / 5,813 / 279 |
| `GET /v1/records` | 16.3 / 13 / 42 | 18.7 / 17 / 57 | 21.7 / 19 / 84 | 21.0 / 21 / 279 |
| `GET /v1/records?limit=10000` | 22.9 / 14 / 42 | 90.7 / 58 / 60 | 87.5 / 57 / 84 | 103 / 87 / 279 |
| `GET /v1/writes` | 2.7 / 3 / 42 | 23.2 / 25 / 59 | 27.5 / 27 / 84 | 39.7 / 44 / 279 |
| `GET /v1/writes?pending=true` | 0.8 / 1 / 42 | 1.4 / 2 / 59 | 6.9 / 7 / 84 | 54.6 / 56 / 279 |
| `GET /v1/records?until_us=0` | 5.4 / 2 / 42 | 8.7 / 3 / 59 | 40.6 / 15 / 84 | 398 / 196 / 279 |
| `GET /health` | 0.2 / 1 / 42 | 0.6 / 1 / 59 | 0.3 / 1 / 84 | 0.6 / 1 / 279 |
| `GET /metrics` | 0.3 / 1 / 42 | 0.4 / 1 / 59 | 0.3 / 1 / 84 | 0.7 / 1 / 279 |
| `GET /openapi.json` | 1.9 / 2 / 42 | 2.7 / 3 / 59 | 2.7 / 3 / 84 | 4.2 / 5 / 279 |
| `GET /` | 0.2 / 1 / 42 | 0.7 / 1 / 59 | 0.2 / 1 / 84 | 1.0 / 2 / 279 |
| `GET /v1/write-ids/sum` | 0.3 / 1 / 42 | 0.8 / 1 / 59 | 4.2 / 5 / 84 | 41.0 / 40 / 279 |
| `GET /v1/write-ids` | 0.4 / 1 / 42 | 1.2 / 1 / 59 | 10.3 / 9 / 84 | 11.2 / 12 / 279 |
| `POST /v1/write-lookup` | 2.0 / 3 / 42 | 3.6 / 4 / 59 | 4.2 / 5 / 84 | 5.4 / 10 / 279 |
| `GET /v1/records?author=` | 18.7 / 15 / 42 | 40.6 / 33 / 59 | 49.5 / 46 / 84 | 53.2 / 55 / 279 |
| `GET /v1/records?author=` (no match) | 16.6 / 6 / 42 | 224 / 77 / 59 | 3,419 / 1,135 / 84 | 5,189 / 2,056 / 279 |
| `POST /v1/records` | 6.6 / 5 / 42 | 6.3 / 5 / 59 | 6.4 / 5 / 84 | 7.3 / 6 / 279 |
| `GET /v1/records/{id}` | 0.4 / 1 / 42 | 0.8 / 1 / 59 | 0.6 / 1 / 84 | 0.5 / 1 / 279 |
| `GET /v1/writes/{id}` | 0.5 / 1 / 42 | 0.7 / 1 / 59 | 0.9 / 1 / 84 | 0.6 / 1 / 279 |
| `POST /v1/records/batch` | 1.8 / 2 / 42 | 43.3 / 36 / 59 | 402 / 345 / 90 | 555 / 511 / 296 |
| `POST /v1/sync` | 2.3 / 2 / 42 | 2.7 / 3 / 59 | 4.5 / 4 / 86 | 3.7 / 4 / 268 |
| `POST /v1/scrub` | 1.8 / 2 / 42 | 29.7 / 30 / 59 | 317 / 315 / 86 | 3,054 / 3,102 / 268 |
| `POST /v1/write-session` | 0.2 / 1 / 42 | 0.6 / 1 / 59 | 0.8 / 1 / 86 | 0.7 / 6 / 268 |
| `POST /v1/page-codes` | 0.2 / 1 / 42 | 0.6 / 1 / 59 | 0.7 / 1 / 86 | 0.5 / 3 / 268 |
| `POST /v1/page-sessions` | 0.2 / 1 / 42 | 0.2 / 1 / 59 | 0.3 / 1 / 86 | 0.3 / 1 / 268 |
| `POST /v1/uploads` | 2.7 / 2 / 42 | 14.7 / 13 / 59 | 182 / 143 / 86 | 889 / 978 / 268 |
| `POST /v1/uploads/{id}/import` | 52 / 46 / 42 | 897 / 352 / 60 | 10,165 / 4,226 / 96 | 100,991 / 52,168 / 468 |
| `GET /v1/uploads/{id}` | 0.3 / 1 / 42 | 0.4 / 1 / 60 | 0.3 / 1 / 90 | 0.3 / 1 / 283 |

The Python client handled a tenth as many records of 405 B. Cells are its own CPU ms / wall ms.

| Call | 200 records | 20,000 | 200,000 | 2 million |
|---|--:|--:|--:|--:|
| `sign_record`, all | 0.9 / 0.9 | 82 / 82 | 816 / 816 | 4,611 / 4,619 |
| `write_records` | 2 / 10 | 28 / 81 | 266 / 701 | 1,937 / 8,370 |
| `list_records(author=)` | 4 / 10 | 180 / 312 | 1,770 / 3,864 | 11,990 / 36,894 |

`get_status`, `write_record`, `read_record` and `get_write_result` took at most 7 ms at every size. `demo` took 3.5 CPU-s and 0.8 s for 2,000
records, and 75 CPU-s and 15 s for 200,000.

### Findings

- From 200,000 to 2 million records, no CPU time grew more than 11.8-fold.
- A small import read every own record; see [import-cache.md](import-cache.md).
- Python's `sign_record` verified its own signature. Without that, 20,000 records took 0.44 to 0.66 CPU-s instead of 1.5 to 2.1, in 3
  alternating runs. Sharing the replicas between write results lowered the peak for 200,000 records from 421 to 263 MiB.
- Not fixed: a listing by author reads every record at every holder, at 3.4 µs each. An author in the index would enlarge
  every peer's memory and change its snapshot format.

### Input past a limit

Both the command and the peer ran under `prlimit --data=400000000`.

| Input | Result |
|---|---|
| The oversized files, rows, columns, names, nesting, payloads, ZIP lines and backup records of the first pass, and a `meta.xml` of 200 MB | Each refused within 120 CPU-ms and 40 MiB |
| 5 million blank lines | Refused after 400 CPU-ms, 13 MiB |
| `import /dev/zero` | Refused after copying 4 GiB to `TMPDIR`, in 4.6 s and 12 MiB |
| An oversized payload, key, ticket, machine ID or peer count | Each refused within 12 CPU-ms |
| A declared body of 5 GiB, at each of the 6 endpoints that read one | 413 within 1 ms |
| An endless body | 413 within 5 MiB past the limit |
| A batch of 4 million empty entries; a header of 10 MB | 400 in 85 ms; 431 in 14 ms |

The peer peaked at 60 MiB.

## Third pass, with 10 million records

Real processes of 9d86530, with new random rows (seeds 1967719953 and 3583830276). Each of the 5 peers has `--cores 8 --disk-quota 20GB` and holds every
record, on tmpfs. The backup and the uploaded file are on ext4. The command and the peers share 16 of 32 cores with other jobs, at a load average of 6 to 46.
The smaller size ran on the other 16 during the larger one's import. Each cell is one run. `demo` and `relay` do not depend on the store, and `leave` stands for `POST /v1/leave`.

Cells are CPU ms of the command + of all peers / wall ms / peak resident MiB of the command, and of the importing peer.

| Command | 1 million records | 10 million |
|---|--:|--:|
| `cluster up` | 23 + 154 / 196 / 16, 29 | 36 + 153 / 194 / 16, 29 |
| `cluster status` | 11 + 2 / 17 / 14, 29 | 10 + 3 / 8 / 13, 29 |
| `import --dry-run` | 11,484 + 44 / 7,310 / 78, 29 | 123,657 + 141 / 40,696 / 628, 29 |
| `import` | 49,187 + 77,565 / 23,526 / 107, 165 | 515,237 + 1,022,920 / 299,966 / 628, 1,159 |
| `import` (1 new row) | 77 + 36 / 54 / 19, 161 | 475 + 227 / 201 / 18, 1,156 |
| `import` (1,000 new rows) | 139 + 103 / 141 / 21, 161 | 579 + 345 / 340 / 18, 1,156 |
| `put` | 7 + 4 / 9 / 13, 161 | 8 + 6 / 10 / 13, 1,156 |
| `put` (64 KiB) | 7 + 9 / 11 / 14, 161 | 8 + 13 / 14 / 14, 1,156 |
| `get` | 7 + 1 / 6 / 13, 161 | 9 + 1 / 9 / 13, 1,156 |
| `get` (64 KiB) | 8 + 1 / 8 / 13, 161 | 9 + 1 / 9 / 13, 1,156 |
| `get` (absent) | 6 + 3 / 8 / 13, 161 | 8 + 4 / 9 / 13, 1,156 |
| `status` | 8 + 1 / 8 / 13, 161 | 8 + 0 / 8 / 13, 1,156 |
| `peers` | 6 + 0 / 6 / 13, 161 | 8 + 1 / 8 / 13, 1,156 |
| `coverage` | 6 + 1 / 6 / 13, 161 | 8 + 1 / 8 / 13, 1,156 |
| `sync` | 6 + 2 / 7 / 14, 162 | 9 + 3 / 10 / 13, 1,156 |
| `scrub` | 8 + 1,420 / 1,438 / 12, 162 | 9 + 21,645 / 21,425 / 13, 1,156 |
| `invite` | 7 + 0 / 7 / 12, 162 | 8 + 1 / 8 / 12, 1,156 |
| `open --print` | 6 + 0 / 6 / 13, 162 | 8 + 0 / 7 / 13, 1,156 |
| `completions bash` | 5 + 0 / 5 / 9, 162 | 8 + 0 / 8 / 9, 1,156 |
| `key export` | 5 + 0 / 5 / 10, 162 | 7 + 0 / 6 / 11, 1,156 |
| `key import` | 7 + 0 / 7 / 11, 162 | 8 + 0 / 8 / 10, 1,156 |
| `import` (1 new row, cache deleted) | 8,640 + 3,050 / 2,069 / 202, 204 | 86,437 + 36,395 / 24,552 / 425, 1,195 |
| `export --format records` | 1,223 + 10,263 / 1,798 / 40, 168 | 11,168 + 116,876 / 25,470 / 56, 1,164 |
| `export --format jsonl` | 2,506 + 10,253 / 2,051 / 39, 168 | 22,477 + 111,696 / 15,987 / 59, 1,164 |
| `export --format csv` | 5,748 + 9,745 / 2,555 / 61, 168 | 62,304 + 120,253 / 22,547 / 74, 1,164 |
| `export --output` | 1,579 + 10,099 / 2,114 / 41, 168 | 19,784 + 115,631 / 16,645 / 55, 1,164 |
| `export` (no match) | 14 + 204 / 66 / 13, 168 | 11 + 1,764 / 166 / 13, 1,164 |
| `import` (repeated) | 20,617 + 3,052 / 10,727 / 147, 168 | 292,983 + 45,905 / 77,997 / 1,063, 1,164 |
| `import` (rounded, skipped) | 50,197 + 6,534 / 19,270 / 233, 168 | 583,883 + 87,018 / 136,542 / 1,679, 1,184 |
| `import` (backup) | 8,963 + 38,914 / 18,209 / 97, 178 | 81,797 + 418,221 / 199,320 / 89, 1,183 |
| `pause` | 9 + 4 / 9 / 13, 178 | 8 + 4 / 9 / 13, 1,183 |
| `resume` | 9 + 8 / 8 / 13, 178 | 8 + 6 / 7 / 13, 1,183 |
| `cluster stop` | 12 + 100 / 51 / 14, 178 | 20 + 637 / 438 / 14, 1,183 |
| `cluster start` | 13 + 140 / 86 / 16, 178 | 24 + 560 / 535 / 15, 1,183 |
| `leave` | 10 + 4,723 / 6,299 / 12, 179 | 13 + 60,449 / 51,410 / 12, 1,333 |
| `cluster down` | 518 + 0 / 582 / 10, 0 | 5,637 + 0 / 6,044 / 9, 0 |

During the import, the other peers peaked at 81 to 84 MiB, and at 445 to 489 MiB.

Cells are CPU ms of all peers / wall ms / peak resident MiB of the serving peer. The batch resubmits 30,000 records, and the uploaded file has 40% of the
published rows, which keeps it under the limit of 1 GiB.

| Request | 1 million records | 10 million |
|---|--:|--:|
| `GET /v1/status` | 0.5 / 8 / 162 | 0.6 / 4 / 1,156 |
| `GET /v1/peers` | 0.3 / 1 / 162 | 0.3 / 1 / 1,156 |
| `GET /v1/coverage` | 0.3 / 1 / 162 | 0.3 / 1 / 1,156 |
| `GET /v1/regions` | 21.6 / 23 / 162 | 232 / 231 / 1,156 |
| `GET /v1/invite` | 0.3 / 1 / 162 | 0.7 / 1 / 1,156 |
| `GET /v1/local/ids` | 2,773 / 1,676 / 162 | 28,627 / 15,743 / 1,156 |
| `GET /v1/records` | 17.4 / 23 / 162 | 18.9 / 16 / 1,156 |
| `GET /v1/records?limit=10000` | 82.2 / 69 / 164 | 93.9 / 63 / 1,159 |
| `GET /v1/writes` | 33.5 / 34 / 162 | 40.5 / 40 / 1,156 |
| `GET /v1/writes?pending=true` | 25.9 / 27 / 162 | 263 / 259 / 1,156 |
| `GET /v1/records?until_us=0` | 188 / 96 / 162 | 2,069 / 721 / 1,156 |
| `GET /health` | 0.5 / 1 / 162 | 0.6 / 1 / 1,156 |
| `GET /metrics` | 0.5 / 1 / 162 | 0.5 / 1 / 1,156 |
| `GET /openapi.json` | 3.2 / 4 / 162 | 3.7 / 4 / 1,156 |
| `GET /` | 0.4 / 1 / 162 | 1.2 / 1 / 1,156 |
| `GET /v1/write-ids/sum` | 16.2 / 17 / 162 | 153 / 152 / 1,156 |
| `GET /v1/write-ids` | 9.4 / 13 / 162 | 9.7 / 10 / 1,156 |
| `POST /v1/write-lookup` | 4.3 / 5 / 162 | 4.1 / 5 / 1,156 |
| `GET /v1/records?author=` | 45.3 / 44 / 162 | 38.5 / 35 / 1,156 |
| `GET /v1/records?author=` (no match) | 5,396 / 2,055 / 162 | 5,674 / 2,004 / 1,156 |
| `POST /v1/records` | 5.4 / 4 / 162 | 5.6 / 4 / 1,156 |
| `GET /v1/records/{id}` | 0.5 / 2 / 162 | 0.3 / 1 / 1,156 |
| `GET /v1/writes/{id}` | 0.9 / 1 / 162 | 0.3 / 1 / 1,156 |
| `POST /v1/sync` | 2.3 / 2 / 162 | 1.6 / 2 / 1,156 |
| `POST /v1/scrub` | 1,317 / 1,338 / 162 | 20,189 / 20,001 / 1,156 |
| `POST /v1/write-session` | 0.3 / 1 / 162 | 1.2 / 1 / 1,156 |
| `POST /v1/page-codes` | 0.3 / 1 / 162 | 0.5 / 1 / 1,156 |
| `POST /v1/page-sessions` | 0.2 / 1 / 162 | 0.3 / 1 / 1,156 |
| `POST /v1/records/batch` | 599 / 528 / 181 | 666 / 599 / 1,174 |
| `POST /v1/uploads` | 224 / 220 / 172 | 2,481 / 1,959 / 1,165 |
| `POST /v1/uploads/{id}/import` | 40,747 / 13,197 / 208 | 670,443 / 123,172 / 1,638 |
| `GET /v1/uploads/{id}` | 0.3 / 1 / 157 | 0.3 / 1 / 1,183 |
| `POST /v1/pause` | 3.1 / 1 / 178 | 1.6 / 2 / 1,183 |
| `POST /v1/resume` | 0.8 / 1 / 178 | 0.5 / 1 / 1,183 |

### Findings at 10 million records

- No peak memory grew more than 8.1-fold. Of the calls that take over a CPU-second, total CPU time grew at most 12.8-fold, except for a repeated import (14.3),
  a scrub (15.3) and the import of an upload (16.5). These three were not profiled or repeated.
- Fixed: the listing of pending writes scanned the index, and c3b7429 reads the outbox instead. At 1 million records, in 3 alternating runs, it took 0.4 to 0.8
  CPU-ms instead of 16.8 to 18.6. A first version boxed the iterator, which slowed `GET /v1/write-ids/sum` from 8.4 to 11.6 CPU-ms to 11.0 to 14.8. With `Either` it takes 9.5 to 10.6.
- The import of an upload costs 168 CPU-µs per row, against 34 for a repeated `import` command. It also selects candidates from the cache, which the command skips
  for a file of all rows, and it allocates on the peer's single heap. The share of each was not measured.
- The default quota of 10 GB refuses these 10 million rows before any is published: the estimate is 10.1 GB, and the directory then took 6.5 GB. The estimate
  allows one receipt frame of 256 B per record, although a batch shares one among up to 256 records.
- Rebuilding a deleted import cache needs about 25 B of memory per own record, beyond 180 MiB.
- The region counts and a listing by time still scan the index, at 0.02 and 0.04 µs per record and peer. A page of a listing by author ends after 2 s at both sizes.

## The relay

Real processes of 27f718a, started with the commands of [relay.md](../docs/guides/operator.md#relays) and the default directories and listen addresses. Each of 4 peers with
`--cores 1` was behind its own nftables router, in network namespaces without added delay. Cells are the range of 3 runs, at a load average of 80 to 220.

| Step | Hole-punched | UDP blocked |
|---|--:|--:|
| `relay` with a new key, until it prints the URL | 8 to 34 ms | 8 to 30 ms |
| `relay`, from SIGTERM to its exit | 2 to 7 ms | 2 to 4 ms |
| The first `put`, right after the fourth peer starts | 0.5 to 0.6 s | 3.2 to 3.3 s |
| The next `put` | 13 to 37 ms | 14 to 41 ms |
| CPU time of the relay during an `import` of 200 rows of 280 B | Under 1 ms | 3 to 4 ms |
| The same for 20,000 rows | Up to 1 ms | 82 to 96 ms |
| The same for 200,000 rows | 2 to 4 ms | 673 to 896 ms |
| Wall time of that import | 4.2 to 10.5 s | 4.2 to 10.0 s |
| Peak memory of the relay | 19 to 20 MiB | 21 to 22 MiB |
| `put` after a restart of the relay, whose URL stayed the same | 14 to 47 ms | 31 to 68 ms |
| `put` after a restart of all peers without `--relay` | 1.5 to 1.6 s | 1.5 to 1.6 s |
| `put` after SIGKILL to one of two relays | 11 to 12 ms | 7.6 to 8.4 s |
| `put` after a revocation, with the new URL on one other peer | 0.1 to 0.3 s | Still pending after 45 s |
| The same with the new URL on every peer | Not needed | 2.2 to 3.0 s |

The page lacked two facts: a first `run` also needs `--new-network` or `--join`, and a relay-only peer cannot learn the URL that replaces a
revoked one. Until those peers restart, the relay logs a TLS error for each of their attempts.
