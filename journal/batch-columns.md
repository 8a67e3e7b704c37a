# A column for each JSON key

## Problem

The two large catch-up cases are bound by the downlink, and a record took 169 B on it. In a batch it took 161.3 B: 64 for the signature, 18.5 for the author,
about 6 for the timestamp and 72 for the payload under zstd level 1. By arithmetic the payload has about 40 B of entropy. zstd codes all literals of a block with one
Huffman table, so hexadecimal IDs, digits and words each pay for the others' alphabets, and every key costs a match.

## Options

Figures are from one process, for a stream of 31,250 records of the reference corpus in batches of 512 KiB, which is one work unit of `peak_week`.

| Option | B per record | Verdict |
|---|---|---|
| Before | 161.3 | |
| One author table for a stream's batches | -8.2 | Kept. The table stops growing at 16,383 keys, so a reference has at most 2 bytes. |
| A column per key, with dictionaries, transposed numbers and a zstd block each | -27.5 | Kept |
| No block under 1,025 B | -1.1 | Kept. Under 1 kB, zstd's fast levels reuse the previous table whenever it is valid, so 7 columns of digits were coded at 8 bits each. |
| **All three** | **124.5** | |
| Shortest match of 5 or 6 bytes instead of 7 | +1.7, +0.4 | Chance matches in hexadecimal cost more than their literals. |
| zstd's lazy strategy, with blocks from 192 B | +0.3, and 40% more time to encode | Rejected. So stronger compression on an idle source has nothing to gain: what is left is literals. |
| Batches of 1 MB | -1.5 | Not taken: it doubles the memory of 16 streams and the time to a stream's first record. |
| The receiver resolves short key prefixes from all of its streams | About -6 (arithmetic) | Not built. It needs a round trip for each batch with an unknown key, and a path for colliding prefixes. |
| An adaptive arithmetic coder | About -5 (arithmetic) | Not built: about 3.6 µs per record, as much as verifying it. |
| A zstd frame per column | | Not built. One frame with a flush after each column has the same tables, and its matches reach earlier columns: a taxon's ID repeats the dictionary references of its name for 0.1 B. |

What remains of the 124.5 B: signature 64, occurrence ID 16.0, author 10.3, remarks about 9, coordinates 7.5, name and taxon ID 6, timestamp 5.3, event date 3.5, two small numbers 2.
The benchmark stores a week's records in random order. A real log is in order of arrival, which makes timestamps and dates cheaper.

The splitter knows no schema and validates nothing. It predicts each separator from the previous payload, and any bytes without a key go whole into one column.

## Other data

The rows of four public files, as JSON objects without their empty cells, with the corpus's authors and timestamps. "Mixed" shuffles all four.

| Payloads | Raw | Before | Now | Encode, µs before and now | Decode, µs |
|---|---|---|---|---|---|
| Reference corpus | 398 B | 161.3 | 124.5 | 0.71, 1.07 | 0.20, 0.36 |
| The same, a stream of 625 records | 398 | 164.8 | 139.5 | 0.61, 0.97 | 0.23, 0.37 |
| The same, 5 records | 399 | 223.2 | **234.6** | 4.4, 2.3 | 3.2, 0.9 |
| Bioblitz, Darwin Core | 835 | 118.5 | 105.9 | 0.68, 1.30 | 0.19, 0.43 |
| GBIF download | 968 | 131.7 | 107.1 | 0.83, 1.85 | 0.30, 0.64 |
| Butterflies | 198 | 94.4 | 88.0 | 0.18, 0.26 | 0.08, 0.17 |
| Snails, 190 rows | 1,020 | 147.0 | 134.1 | 0.96, 2.93 | 0.40, 1.24 |
| Mixed | 662 | 136.6 | 117.5 | 0.88, 1.91 | 0.30, 0.62 |
| The GBIF rows as tab-separated lines | 514 | 121.8 | 115.9 | 0.61, 0.87 | 0.19, 0.25 |
| Random, 100 B | 205 | 188.4 | 182.8 | 0.16, 0.22 | 0.05, 0.12 |
| Random, 60 KiB | 61,545 | 61,544 | 61,547 | 11, 15 | 1.0, 1.9 |

Times are the best of 12 alternating passes on a loaded machine. Real rows gain less than the corpus, because zstd already finds their long repetitions; three quarters of what
is left of them is the signature and the author. `lumen-bench codec` measures the present codec on any such file.

A wrong guess: comparing an empty slice looked free, but `&[]` has no valid address, and the vectorized `memcmp` was slow on it. Most times above are from before that was fixed,
which brought the corpus's encoding to 0.72 µs, as fast as before.

## The cost where the CPU is the limit

`peak_week` on loopback with real processes, 4 cores for the returning peer, on an idle machine. Each figure is the median of 5 catch-ups; the builds alternated.

| | Time | CPU | Bytes on the wire per raw byte | Memory |
|---|---|---|---|---|
| Before (`af629f6`) | 1.86, 1.83, 1.83 s | 7.1, 7.0, 7.0 s | 0.419 | 84 to 86 MiB |
| With columns (`436c53b`) | **1.93, 2.11, 1.95 s** | 7.2, 7.9, 7.4 s | 0.324 | 88 to 95 MiB |

**So this case is about 6% slower, against a target of none.** It needs a link of over 250 Mbit/s, or a single slow core. What was tried or weighed:

| Option | Result |
|---|---|
| Allocate the records once, and check the size once instead of per field | 0.37 to 0.36 µs. Kept, since it is simpler. |
| Copy each separator and value as 48 bytes and truncate | 0.31 µs for the corpus, no change for real rows. Reverted. |
| The sender omits the columns when its stream is fast | It cannot tell: a receiver with one slow core takes 1.5 MB/s from each of 16 streams, as a home uplink does. |
| The receiver asks for rows while its ingest queue is full | Not built: a new frame, and a second path, for 0.1 s. |
| Batches of 1 MB, which verify about 10% faster (arithmetic) | Memory is at its limit. |
