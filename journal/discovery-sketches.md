# How a differing region is resolved

## Problem

The first rounds narrowed regions until they could be listed. That cost 107 to 323 B per scattered difference up to 10,000,
about as much as the compressed record. Every round that did not agree also scanned the whole index: about 100 ms for one
difference in 1 million records.

## Options

| Design | Commit |
|---|---|
| Plain: narrowing by time and address, then lists | `baseline` |
| Rateless IBLT: a prefix of 1.5 cells of 48 bits per unit of capacity, computed per round | 86fae12 |
| Per round: PinSketch, computed by a scan | 8e7d2a2 |
| Stored: PinSketch, with 64 sums stored in each branch of the index | 2ea56ed |

All four ran at the same time on an overloaded machine, as `rounds --seed-count 4 --skip-negentropy` of
`comparisons/discovery` (in one process, 1 million records). Cells are the mean and the maximum. The three sketch designs share
one policy, which was tuned for PinSketch, and the IBLT is sent again after a failure, not extended. A tuned IBLT would do
better, but its 6-byte cell and at least 1.35 cells per difference cannot match a 4-byte sum.

Bytes per difference:

| Case | Differences | Plain | Rateless IBLT | Per round | Stored |
|---|--:|--:|--:|--:|--:|
| scatter | 10 | 323.1 (338.3) | 54.6 (82.6) | 21.1 (21.9) | 21.1 (21.9) |
| scatter | 100 | 243.0 (249.6) | 32.5 (35.9) | 16.6 (22.8) | 16.6 (22.8) |
| scatter | 1,000 | 149.2 (158.3) | 20.2 (22.2) | 10.2 (11.3) | 10.2 (11.3) |
| scatter | 10,000 | 106.9 (109.9) | 17.8 (20.5) | 8.6 (9.8) | 8.6 (9.8) |
| scatter | 100,000 | 38.6 (39.0) | 17.0 (19.2) | 8.3 (9.3) | 8.3 (9.3) |
| overnight | 500 | 35.0 (39.1) | 11.0 (11.5) | 4.7 (4.8) | 4.7 (4.8) |
| ordinary week | 10,000 | 127.0 (127.4) | 18.6 (21.1) | 4.6 (4.6) | 4.6 (4.6) |
| peak week | 500,000 | 3.8 (3.8) | 0.9 (0.9) | 0.3 (0.3) | 0.3 (0.3) |
| healed partition | 15,000 | 22.6 (23.2) | 8.7 (8.9) | 5.6 (5.8) | 5.6 (5.8) |

Round trips:

| Case | Differences | Plain | Rateless IBLT | Per round | Stored |
|---|--:|--:|--:|--:|--:|
| scatter | 10 | 4.0 (4.0) | 2.5 (3.0) | 2.0 (2.0) | 2.0 (2.0) |
| scatter | 100 | 4.2 (4.5) | 3.5 (4.5) | 3.2 (3.5) | 3.2 (3.5) |
| scatter | 1,000 | 4.1 (4.5) | 3.1 (3.5) | 3.2 (4.5) | 3.2 (4.5) |
| scatter | 10,000 | 4.0 (4.0) | 4.6 (5.0) | 3.6 (4.5) | 3.6 (4.5) |
| scatter | 100,000 | 5.0 (5.0) | 4.4 (4.5) | 3.8 (4.0) | 3.8 (4.0) |
| overnight | 500 | 4.0 (4.0) | 2.5 (3.0) | 2.0 (2.0) | 2.0 (2.0) |
| ordinary week | 10,000 | 3.0 (3.0) | 3.5 (4.0) | 2.0 (2.0) | 2.0 (2.0) |
| peak week | 500,000 | 3.0 (3.0) | 3.8 (4.0) | 3.0 (3.0) | 3.0 (3.0) |
| healed partition | 15,000 | 4.0 (4.0) | 3.6 (4.0) | 4.0 (4.0) | 4.0 (4.0) |

CPU milliseconds of both sides:

| Case | Differences | Plain | Rateless IBLT | Per round | Stored |
|---|--:|--:|--:|--:|--:|
| scatter | 10 | 168.3 (199.0) | 279.8 (377.9) | 123.5 (144.9) | 7.9 (9.1) |
| scatter | 100 | 208.9 (236.2) | 519.3 (613.9) | 319.7 (442.0) | 9.3 (10.6) |
| scatter | 1,000 | 302.0 (339.2) | 551.6 (852.2) | 403.6 (687.0) | 31.2 (38.9) |
| scatter | 10,000 | 542.1 (613.3) | 673.9 (986.1) | 587.4 (910.5) | 135.9 (157.7) |
| scatter | 100,000 | 832.6 (976.2) | 418.7 (461.9) | 857.0 (1060.3) | 939.8 (1054.2) |
| overnight | 500 | 176.3 (218.3) | 171.8 (177.8) | 90.1 (106.1) | 20.9 (24.0) |
| ordinary week | 10,000 | 549.5 (709.2) | 439.1 (444.2) | 323.0 (385.4) | 238.0 (273.8) |
| peak week | 500,000 | 470.1 (597.9) | 371.2 (473.4) | 440.0 (575.8) | 544.4 (659.7) |
| healed partition | 15,000 | 323.1 (367.8) | 450.8 (534.9) | 395.5 (436.6) | 153.3 (192.0) |

## Decision

Stored PinSketch. It sends the same bytes as the per-round design, and takes a tenth of the CPU time or less for the small
scattered differences that gossip meets. The price is 0.3 B per record and slower inserts: 0.77, 0.83 and 1.17 µs against 0.51,
0.54 and 0.55 µs in alternating runs of catch-up batches. That is small beside a signature check, but it is in the store's
serial section.

The sketches are stored by address, not by time. The index is already in ID order, so this needs no second index, and any
overlap of two slices is whole branches plus two edges. "All history before T" is the stored sketch minus the few later
records, which each node's latest timestamp finds. Other time segments are scanned. The policy therefore splits off only about
4 recent records per difference, unless over 1/64 of the records differ.

## Later changes, each by itself

| Change | Before | After |
|---|---|---|
| Tags start with 12 address bits, so finding a decoded tag skips most leaves. The scan is in 829aba9. CPU at 10 million records, one seed, for 1, 10 and 100 differences | 114, 233, 233 ms | 1.9, 17, 15 ms |
| 12 parts instead of 20 after the root sketch fails. Bytes per difference at 100 (4 seeds at 1 million records, then 30 at 200,000) | 17.4 | 14.6, with a worse estimate: the maximum at 1,000 differences is 5 round trips |
| A failed sketch that was sized for a one-sided difference grows 3x, not 1.3x. Round trips of `healed partition`, 30 seeds at 200,000 records | 4.8 (5.5) | 4.1 (4.5), for 4% more bytes |

Sixteen address bits would skip more leaves. By arithmetic, a differing record would then share its tag with another record of
its address once in 14,000 at 10 million records, against once in 220,000, so it was not built.

## What did not work

- A test took 6 round trips, and the guess was that the two-sided estimate fails when few siblings have the rarer sign. An
  estimate from the variance of the count differences changed nothing over 99 seeds (10.4 B and 3.2 round trips at 1,000
  differences either way), and was removed. The test had put all records in 1/2,048 of the round's range, so the first address
  splits separated nothing. Such clustering costs round trips but does not arise from hashes.
- The target of 50x fewer bytes than Negentropy is missed by all four designs where the missing records are consecutive in
  time: 1,000 old records cost 149 kB plain, 22 kB with the IBLT and 5.1 kB with PinSketch, against Negentropy's 3.1 kB. One
  fiftieth of that is less than the handshake.
- It is also missed for dense differences, where lists of 34 bits per record dominate: 35x for a healed partition and 24x for
  half of one timestamp. Shorter list tags were not tried. By arithmetic, 24 bits would send 3% of the rounds with 500,000
  differences into the fallback.

[discovery-dense-differences.md](discovery-dense-differences.md) continues with these misses.
