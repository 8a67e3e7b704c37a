# Checking release 0.2.0 as a user

All figures are from real processes of release builds, on one 32-core host that other work shared (load average 8 to 35). The run with 1,000,000 records, the 12 rounds of
faults and the interface timings had an author's audit that started a second after a reconnection, which was reverted afterward.

## Selective exports ran almost serially

A listing by author took 20 s on 200 peers although it read 0.1 MB, so the disks could not be the cause. The peer ends a page after 2 s, and the walk
requested the remainder of a range only once all earlier ranges had finished. Each request now continues its range until it has 800 kB or has taken 20 s, and ranges
are sized for 10 s. Without that bound, an export of a large archive would save no checkpoint for an hour.

200 peers in the emulated home network, with the old and the new command alternating on the same peers. Seconds, 3 runs each, all exact:

| Query | 300,000 records, replication 12: before | After | 1,000,000 records, replication 5: before | After |
|---|---|---|---|---|
| `--author`, 100 records | 7.8-9.6 | 3.4 | 20.8-22.7 | 10.1-10.7 |
| `--species`, 1% | 9.9-10.8 | 3.7-4.0 | 22.8-23.8 | 11.1-11.8 |
| `--area`, 1% | 8.4-10.3 | 3.5-4.0 | 21.7-23.4 | 10.5-11.2 |
| `--cursor`, 0.1% new | | 4.1 (one run) | | 13.4-14.4 |

At 1,000,000 records, the author read 0.012% of the archive. The filters read 1.085 times the archive and sent 1.2 to 1.6% of it; at 300,000 they sent 2.2 to 2.3%. The cursor sent
3.5 to 4.5 MB with the idle traffic, against a target of 1.8 MB at this size, because the comparison of the holders dominates. The run with 10 million records was not repeated, so the
gain there is unknown, and `--area` has still not finished at that size. Filters here take little longer than the author query, so these runs measure round trips, not scans.

My first guess was one cold read per record. With the page cache emptied, a filter of 500,000 records on a one-core peer took 2.0 s instead of 1.6 s, since this kernel reads 8 MB
ahead. A prefetch with `posix_fadvise` was written and dropped without a measurement. It may still matter on a disk with little readahead.

A filter with a cursor still reads the other records again; [incremental-listing.md](incremental-listing.md) has the price of ending that.

## Wrong or unclear results

| Finding | Change |
|---|---|
| Python's `read_table` cast a page of numbers back to text if another page had text in that column, which loses `1.10`, `2,50` and `NA`. Found by reading. | With `text_copies`, a page also carries the original text. Inferring types in Python would have duplicated the rules. A column stays text if one page has only `NA` or only values like `1,250`, where the command gives numbers. |
| `--where @specis=Vanessa` and `--where countryCode=BE,NL` exported nothing, silently | A note. It is no error, because JSON-LD has fields such as `@type`. |
| `--output x.xlsx` wrote JSON Lines, silently | A note. 0.1.0 accepts any extension. |
| A cursor behind a symbolic link: the link was replaced, and its target did not advance | Both clients resolve the link. |

Truncated, empty and foreign cursors, about 25 malformed filters and column lists, and formulas in names and values all gave a clear error or the right output.

## Exports under faults

24 peers on loopback, replication 5, clocks up to 200 s off. Each of 12 rounds saved 3,000 backdated records, stopped or killed 2 peers (12 in two rounds, none in the last two), and ran an incremental export with and one
without a filter, through a random peer. Each export was killed if it still ran after 5 to 300 ms, and repeated. No record was ever missing or repeated. 15 of the 24 exports exited with 4,
including the last four, up to about 80 s after all peers were back. That run ended there, so it does not show the bound of 3 minutes. In a run of 4 rounds after the fix below, the first export after the last return was whole.

Two later starts of that cluster left 5 and 7 peers `partial` with `possible_loss`, one of them for over 8 minutes, before any fault or write. A joiner whose network time was behind
shortened the founding gap in `intersect_gaps`, after which no other store continued its claim. New clusters of 24 peers with these clocks were not ready in 12 of 28 starts (within 10 or 20 s), and in
none of 6 with equal clocks. With the fix, it was 0 of 24. My first count said that the fault did not recur: it looked for `partial` peers after the timeout had already stopped them.

## Interface timings

4 peers on loopback, seconds, one run each. The imported files have 1,000, 59,000 and 540,000 rows. Nothing grows much faster than its input. XLSX was not timed.

| Operation | 1,000 records | 60,000 | 600,000 |
|---|---|---|---|
| `import --dry-run` of CSV, gzip or ZIP; of a JSON array | 0.03; 0.03 | 0.4; 0.5 | 3.3-3.7; 5.2 |
| `import`; repeated | 0.12; 0.05 | 1.0; 0.5 | 8.2; 3.5 |
| `export` as JSON Lines, CSV, Parquet | 0.02-0.03 | 0.16, 0.22, 0.33 | 1.0, 1.7, 2.1 |
| `--species`, `--area`, `--where`, `--range` | 0.02 | 0.12 | 1.1-1.3 |
| `--author me` (all records); `--columns` | 0.02; 0.03 | 0.21; 0.16 | 1.9; 1.4 |
| `--cursor`; with nothing new | 0.03; 0.02 | 0.25; 0.02 | 2.1; 0.07 |
| `read_table`; with a filter; with nothing new | 0.28; 0.03; 0.03 | 0.50; 0.12; 0.03 | 3.4; 1.1; 0.04 |
| One page of `GET /v1/records?species=`; of `POST /v1/new-records` | 0.008; 0.004 | 0.25; 0.013 | 0.67; 0.10 |
| `/v1/recent-writes`, `/v1/regions` | 0.002 | 0.005 | 0.02 |
| `imports`, `status`, `sync`, `recover`, `/v1/imports`, `/v1/import-options`, `/metrics` | under 0.015 | under 0.015 | under 0.015 |

## Upgrade

10 peers of 0.1.0 imported the five public sample files (15,814 rows). One was paused with 51 pending writes; it and two others were killed, and the rest stopped. With the new binary, all were `complete`
within 3 s, and an export had the same 15,814 records and the 51. `--author me` equaled that author's part. Repeating every import and restoring the old backup added nothing
to an incremental export, and neither did an import on a new peer with the old ticket and author key. The 19 Python tests of 0.1.0 pass against the new peer, with the old and the new client.

From a clean clone, the README's demo passed in 153 s with its build on 8 cores, and so did its install, join, import and open commands, on loopback.

## Fuzzing

8 minutes per target from its seeds, without a finding:

| Target | Runs | Target | Runs |
|---|---|---|---|
| `batch_equation` | 78,813 | `peer` | 34,877 |
| `codecs` | 1,350,000 | `queries` | 9,147,316 |
| `exchanges` | 596,980 | `reconciliation` | 229,694 |
| `packets` | 2,696,510 | `store_files` | 1,941,496 |
