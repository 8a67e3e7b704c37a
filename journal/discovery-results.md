# All results of the discovery benchmark

[The manual](../docs/performance.md#discovery) has the main rows. This entry has the whole method and every case.

The hardware is a 32-core AMD EPYC (family 26) virtual machine, with rustc 1.95. Other work overloaded it, so times are
thread CPU time and vary by up to 2x between runs. Bytes and round trips are deterministic. Sketches use carry-less multiply
where the CPU has it. The portable code, and the AArch64 code under QEMU, pass the sketch tests but were not timed.

```sh
cd comparisons/discovery
cargo run --release -- rounds
cargo run --release -- rounds --filter scatter --first-seed 201 --seed-count 200 --skip-negentropy
cargo run --release -- rounds --record-count 10000000 --seed-count 2 --skip-negentropy
cargo run --release -- index
```

## Method

- The records lie in 1/2,000 of the ring and span years. 15% were uploaded late. `src/workload.rs` defines each case. In
  `scatter`, each differing record is random and missing on a random side.
- Bytes are the reconciliation messages and final digests of both directions, without records, framing or transport.
- Both sides have the same range and time bound. A responder with a narrower range or an earlier bound sends 8 B more for each,
  and 16 B more if the sets differ.
- Round trips count until the last message or record has arrived. The final digests take half a round trip more.
- CPU time is the sum of both sides. It leaves out building either system's index and storing received records.
- Negentropy is the `negentropy` crate 0.5.3 with vector storage and no frame limit. Both sides try being its initiator, and
  the cheaper run counts. The initiator requests a record by its 32-byte ID and pushes its own records for free.
- Two more ratios show what those choices change. "Without requests" makes Negentropy's requests free. "Same initiator"
  lets the side that starts Lumen's round, the returning peer, start Negentropy's too.
- Only Lumen pays for agreeing on a range and time bound, and for checking the result. Only Negentropy sends whole IDs.
- A cell is the mean over seeds that were not used for tuning, with the maximum in parentheses. No run needed a fallback round.

## Targets

| Measure | Target | Measured |
|---|---|---|
| Bytes per difference, scatter of 100, 300 and 1,000, over 200 seeds | 16 | 12.9 (15.0), 9.8 (11.7), 8.7 (10.5) |
| The same at 10,000 and 100,000 | 11 | 8.2 (10.1), 8.1 (8.9) |
| Round trips in those runs | 5 | 3.0 to 3.6 (5) |
| Bytes against Negentropy, from 10 differences | 50x fewer | 64x to 242x. **Missed** for `empty disk` (8.1x) and `old history` (6.3x and 1.2x). |
| A round in agreement, 1 and 10 million records | 500 B with transport, 1 ms | 65 to 67 B before transport, 0.1 to 0.2 ms |

Negentropy uses less CPU time for `old history`, `empty disk`, `peak week` and a scatter of 100,000.

## Lower bounds

A holder of n records must learn log2 C(n, d) bits to send the right d of them. If the difference depends on time, the sum runs
over time bins whose counts are free. Any round also needs one 16-byte digest. These figures are arithmetic, for 1 million records.

| Case | Lower bound | Lumen | Negentropy / 50 |
|---|--:|--:|--:|
| scatter of 100 | 213 B | 1,264 B | 3,525 B |
| scatter of 10,000 | 11 kB | 81 kB | 218 kB |
| healed partition, with 8 bins per doubling of age | 2.7 kB | 31 kB | 58 kB |
| one timestamp, half missing | 125 kB | 602 kB | 1,010 kB |
| empty disk | 16 B | 66 B | 11 B |
| old history, 1,000 (two positions of 20 bits) | 21 B | 493 B | 62 B |
| old history, 100,000 | 21 B | 4,368 B | 107 B |

For an empty disk, 50x is below the bound. Its 66 B are two final digests (32 B), a range with a time bound (16 B), a salt (8 B),
and the version, counts and flags. [Another entry](discovery-fixed-cost.md) has the trade-off that leaves old history
above its bound.

## 1 million records, 8 seeds

| Case | Differences | Bytes | Per difference | Round trips | CPU ms | Negentropy bytes | Its round trips | Its CPU ms | Byte ratio | Without requests | Same initiator |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| agreement | 0 | 65 | - | 1.0 (1.0) | 0.1 (0.2) | 388 | 1.0 | 6 | 6.0 | 6.0 | 6 |
| scatter | 1 | 160 | 160.5 (163.0) | 1.8 (2.0) | 1.3 (1.7) | 2,558 | 4.0 | 6 | 15.9 | 15.7 | 16 |
| scatter | 10 | 180 | 18.1 (18.7) | 2.0 (2.0) | 5.0 (6.3) | 21,152 | 4.0 | 8 | 117.2 | 116.1 | 117 |
| scatter | 30 | 741 | 24.7 (26.4) | 3.0 (3.0) | 6.1 (8.6) | 57,657 | 4.0 | 13 | 77.8 | 77.1 | 78 |
| scatter | 100 | 1,264 | 12.6 (13.6) | 3.0 (3.0) | 10.6 (15.6) | 176,244 | 4.0 | 21 | 139.5 | 138.1 | 140 |
| scatter | 300 | 2,894 | 9.6 (10.8) | 3.1 (3.5) | 13.8 (20.6) | 485,388 | 4.0 | 33 | 167.7 | 166.0 | 168 |
| scatter | 1,000 | 8,813 | 8.8 (9.4) | 3.0 (3.5) | 18.8 (25.9) | 1,439,817 | 4.0 | 61 | 163.4 | 161.5 | 163 |
| scatter | 10,000 | 80,591 | 8.1 (8.8) | 3.6 (4.0) | 119.4 (180.7) | 10,888,283 | 4.0 | 191 | 135.1 | 133.1 | 135 |
| scatter | 100,000 | 805,124 | 8.1 (8.3) | 3.6 (4.0) | 699.7 (886.5) | 51,655,275 | 4.0 | 472 | 64.2 | 62.2 | 64 |
| overnight | 500 | 1,600 | 3.2 (3.3) | 2.0 (2.0) | 10.5 (15.1) | 136,544 | 3.5 | 17 | 85.3 | 85.3 | 99 |
| ordinary week | 10,000 | 44,735 | 4.5 (4.5) | 2.0 (2.0) | 123.1 (200.9) | 10,849,552 | 4.0 | 187 | 242.5 | 235.4 | 243 |
| ordinary week, reversed | 10,000 | 45,170 | 4.5 (4.5) | 2.5 (2.5) | 132.8 (176.0) | 10,849,552 | 4.0 | 181 | 240.2 | 233.1 | 242 |
| peak week | 500,000 | 131,132 | 0.3 (0.3) | 3.1 (4.0) | 360.3 (511.0) | 19,253,729 | 3.5 | 200 | 146.8 | 146.8 | 336 |
| empty disk | 1,000,000 | 66 | 0.0 (0.0) | 1.0 (1.0) | 26.1 (41.6) | 534 | 1.5 | 9 | 8.1 | 8.1 | 969,697 |
| healed partition | 15,000 | 31,416 | 2.1 (2.1) | 3.7 (4.0) | 59.8 (84.8) | 2,898,418 | 4.0 | 85 | 92.3 | 87.7 | 102 |
| healed partition, reversed | 15,000 | 38,726 | 2.6 (2.7) | 3.5 (3.5) | 69.2 (98.3) | 2,902,982 | 4.0 | 79 | 75.0 | 71.2 | 75 |
| healed partition, even | 15,000 | 41,482 | 2.8 (3.0) | 3.9 (5.0) | 64.6 (96.2) | 3,105,934 | 4.0 | 87 | 74.9 | 69.1 | 75 |
| ordinary week, 300 extra | 10,300 | 87,134 | 8.5 (8.9) | 3.0 (3.0) | 167.6 (208.2) | 11,120,616 | 4.0 | 204 | 127.6 | 124.0 | 128 |
| equal counts | 100 | 1,228 | 12.3 (12.7) | 3.0 (3.0) | 11.8 (15.5) | 176,319 | 4.0 | 23 | 143.6 | 142.3 | 144 |
| equal counts | 10,000 | 81,938 | 8.2 (8.7) | 3.7 (4.0) | 121.3 (150.3) | 10,883,892 | 4.0 | 218 | 132.8 | 130.9 | 133 |
| one timestamp | 1,000 | 8,808 | 8.8 (9.4) | 3.0 (3.5) | 22.7 (29.0) | 1,446,482 | 4.0 | 70 | 164.2 | 162.4 | 165 |
| one timestamp, half missing | 500,000 | 601,893 | 1.2 (1.2) | 3.0 (3.0) | 219.4 (250.2) | 50,490,626 | 3.5 | 534 | 83.9 | 83.9 | 111 |
| old history | 1,000 | 493 | 0.5 (0.6) | 2.0 (2.0) | 29.5 (40.7) | 3,125 | 3.5 | 6 | 6.3 | 6.3 | 138 |
| old history | 100,000 | 4,368 | 0.0 (0.0) | 2.0 (2.0) | 165.2 (223.6) | 5,345 | 4.5 | 6 | 1.2 | 1.2 | 1,466 |

## 10 million records, 2 seeds

| Case | Differences | Bytes | Per difference | Round trips | CPU ms |
|---|--:|--:|--:|--:|--:|
| agreement | 0 | 67 | - | 1.0 (1.0) | 0.2 (0.2) |
| scatter | 1 | 164 | 163.5 (166.0) | 1.8 (2.0) | 1.9 (2.2) |
| scatter | 10 | 178 | 17.8 (17.8) | 2.0 (2.0) | 12.7 (13.9) |
| scatter | 30 | 782 | 26.1 (26.5) | 3.0 (3.0) | 19.6 (20.0) |
| scatter | 100 | 1,302 | 13.0 (13.3) | 3.0 (3.0) | 37.7 (39.0) |
| scatter | 300 | 3,222 | 10.7 (11.7) | 3.2 (3.5) | 86.7 (130.4) |
| scatter | 1,000 | 9,458 | 9.5 (10.0) | 3.0 (3.0) | 60.7 (61.7) |
| scatter | 10,000 | 81,272 | 8.1 (8.6) | 3.5 (4.0) | 182.9 (216.2) |
| scatter | 100,000 | 784,312 | 7.8 (8.0) | 3.5 (3.5) | 1094.3 (1163.4) |
| overnight | 5,000 | 8,947 | 1.8 (2.4) | 2.8 (3.5) | 90.9 (97.0) |
| ordinary week | 10,000 | 44,630 | 4.5 (4.5) | 2.0 (2.0) | 193.5 (197.9) |
| ordinary week, reversed | 10,000 | 45,048 | 4.5 (4.5) | 2.5 (2.5) | 180.3 (187.8) |
| peak week | 5,000,000 | 1,289,212 | 0.3 (0.3) | 3.5 (4.0) | 4368.8 (4822.6) |
| empty disk | 10,000,000 | 67 | 0.0 (0.0) | 1.0 (1.0) | 554.1 (610.1) |
| healed partition | 15,000 | 33,885 | 2.3 (2.3) | 3.0 (3.0) | 171.4 (182.5) |
| healed partition, reversed | 15,000 | 35,648 | 2.4 (2.4) | 3.5 (3.5) | 165.5 (173.4) |
| healed partition, even | 15,000 | 35,310 | 2.4 (2.4) | 4.0 (4.0) | 152.0 (164.0) |
| ordinary week, 300 extra | 10,300 | 90,656 | 8.8 (9.0) | 3.0 (3.0) | 244.9 (279.2) |
| equal counts | 100 | 1,294 | 12.9 (13.5) | 3.0 (3.0) | 51.1 (59.3) |
| equal counts | 10,000 | 81,996 | 8.2 (8.7) | 3.8 (4.0) | 206.2 (236.5) |
| one timestamp | 1,000 | 9,442 | 9.4 (10.0) | 3.0 (3.0) | 55.4 (61.4) |
| one timestamp, half missing | 5,000,000 | 5,989,303 | 1.2 (1.2) | 4.0 (4.0) | 1772.8 (1867.5) |
| old history | 1,000 | 5,274 | 5.3 (5.6) | 2.5 (3.0) | 64.8 (75.9) |
| old history | 100,000 | 4,624 | 0.0 (0.0) | 2.0 (2.0) | 729.8 (879.6) |

Catch-up divides a slice into many concurrent rounds, each with a fraction of these costs.

## The index

| Operation | 1 million records, 3 runs | 10 million, 1 run |
|---|--:|--:|
| Resident memory per record, without snapshots and the 2 B author tag | 38.3 B | 37.9 B |
| Insert, in batches of 1,000 from 1/32 of the slice, as in catch-up | 0.8 to 1.2 µs | 1.1 µs |
| Insert, in batches of 1,000 from the whole slice | 1.7 to 2.6 µs | 3.7 µs |
| Insert, single | 3.4 to 5.0 µs | 5.6 µs |
| Look-up | 0.5 to 0.8 µs | 1.9 µs |
| Digest of an unaligned range, with a time bound | 0.12 to 0.19 ms | 0.21 ms |
| Load from bytes in memory | 37 to 51 ms | 380 ms |

Until its discovery ends, a round also retains the old version of each leaf in its range that is updated, and 4 to 8 B for each
record that it has split off by time or compared with a filter.
