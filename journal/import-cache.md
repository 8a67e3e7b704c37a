# A small import after large ones

An import [compares the file with the author's records](import-duplicates.md), and read all of them to do so. One row after 2 million
took 7 s and 36 CPU-s. No digest of a row can be stored, because it depends on the other side: on the shared columns, on whether large
numbers are serial dates, and on the rounding.

## Options

Only the last one was built.

| Option | Problem |
|---|---|
| Digests for the last set of columns | One blank cell changes the columns of a one-row file. |
| A sorted index of every cell | The only sublinear option. Needs merges, page checksums and a log position that agrees with the store after every crash and restore. A fault in it publishes duplicates. |
| A Bloom filter per log file | Excludes nothing unless some column is unique or follows the import order. |
| A cache from record ID to a 16-bit hash per cell, scanned in full (chosen) | Still linear, with a 200 times smaller factor. |

An ID determines its entry, so an entry cannot become stale. The peer says which records exist, and the cache only excludes records that
the comparison would ignore. The others are read and compared as before. A seeded test checks that equal digests imply equal keys. On 119
machine-made variants of two published files, 246 dry runs printed the same with and without the cache.

## Measurements

Real processes: a dry run of one new 10-column row against 2 million own records, in the [5-peer cluster](interface-timings.md#second-pass-on-a-disk). The
versions of the command alternated, 3 runs each. CPU time includes the peers.

| Version | CPU | Wall | Memory of the command |
|---|--:|--:|--:|
| Reads every record (658a032) | 35 to 36 s | 6.6 to 7.3 s | 139 to 144 MiB |
| Cache; lists all own IDs, and looks each entry up among them (4c9be04) | 0.67 to 0.77 s | 0.20 to 0.22 s | 83 to 86 MiB |
| Compares the sum of the IDs, and lists only a partition that differs (0b18916) | 0.18 to 0.19 s | 54 to 65 ms | 19 to 20 MiB |

I expected the listing of IDs to be negligible. In the profile, the look-up loop and the insertions took 43% of the command's time, and the kernel
another 42%.

| Case, on one offline peer on tmpfs | CPU of the command | Without the cache |
|---|--:|--:|
| 10 million own records | 0.44 to 0.50 s, in 0.26 to 0.31 s and 20 MiB | Not run |
| 200,000 rows of 41 columns, 28 of them blank at random | 0.24 to 0.27 s | 13 s |
| 200,000 rows of only numbers | 1.0 s, 80 MiB | 1.2 to 1.3 s, 60 MiB |

A table of only numbers gains nothing: either side may have rounded any number, so no row can be excluded.

## Costs

- The cache took 73 MB beside 900 MB of log files.
- An import fills it while signing, or else the next small import would be slow once. For 200,000 rows into 4 peers, alternating, the command took 6.5, 7.1
  and 9.2 CPU-s against 6.4, 6.9 and 7.2 without that, and 3.2 to 3.8 s against 3.1 to 4.1 s.
- After its deletion, a new release or a change of the author key, one import fills it again: 5.0 s, 30 CPU-s and 254 MiB at 2 million records.
  Records from `put`, the API or a restored backup are likewise read once.
- A search of the ring does not use it.

## Review

A script drove real peer processes and compared a full export with the multiset of input rows. The cache gave no wrong result when it was
deleted, truncated, damaged, stale, swapped between partitions or read-only, nor with records from `put` and the API, 4 separators and 4 date
spellings. After 8 rounds of SIGKILL to concurrent imports and dry runs, 4 of them also to the peer, the export had exactly the 140,400 rows.

The faults were in the assumption that the own records are all records of the author, and in the quota.

| Fault | Evidence | Fix |
|---|---|---|
| The peer omits a damaged own record, so its row looked new | One changed byte in a log file: 501 records for 500 rows | Damage invalidates the stamp, and an import that finds damage compares again with the ring |
| A start gave a valid stamp to any directory without one | A restored backup counted 50 published rows as new | Only a new author key gets a stamp |
| A restore in place kept a valid stamp if no import had started since the backup | By reading | A shutdown replaces the stamp too |
| The end of a search overwrote an invalidation that occurred during it | By reading | The new stamp is prepared before the search, and an invalidation deletes it |
| The quota check ignored the cache | With 100 columns, the cache took 5.5 of 40 MB, and an accepted import failed with a full quota | The check counts the cache |

The store counts damaged records without their origin, so a damaged replica also causes a search. That count starts at 0 in each process, so a SIGKILL before
the stamp's invalidation would hide the damage. An import therefore also checks the number of receipts without a record. That number alone would miss a
pending record, and a lost log file that held both a record and its receipt.
