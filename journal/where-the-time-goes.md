# Where the time of a catch-up goes

`lumen-bench catch-up` prints the tables of this page. All figures are of real processes with the full slice of 1,000,000 records, on one virtual machine with 32 AMD EPYC cores.
[The method](../docs/performance.md#method) has the network.

## How it is counted

| Figure | Source |
|---|---|
| The limit | Arithmetic: 4 round trips of 80 ms, and the time that the received packets take at 100 Mbit/s. The round trips are the referral, the view, the fingerprints, and the records with the votes. Opening the store can overlap them. |
| The end of a phase | The peer's status, polled every 5 ms, counted from the start of the process |
| Link, computing, disk, waiting | A sample every 2 ms. The first that applies counts: the peer's link carries a packet; a thread runs or waits for a core; a thread is in uninterruptible sleep; none of these. |

A sample counts as computing if any one thread does, so the share says little about the 4 cores' use. It includes the wait for a core on a shared machine, and the answers to the polls.
Waiting is for round trips, unless a run's note says otherwise.

## The start of this work: e0351611

The load average was 70 to 230 from other jobs, and the benchmark had a higher priority.


### `overnight`

40 runs. The limit is 0.34 s: 4 round trips, and 0.02 s of downlink. The median is 2.61 times that, and the last run 4.94 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 159 | 181 | 207 | 162 | 7 | 83 | 9 | 2 |
| join | a neighbor is known | 314 | 334 | 567 | 151 | 2 | 11 | 0 | 86 |
| dial | the first sync message | 407 | 480 | 741 | 97 | 16 | 17 | 0 | 67 |
| discovery | the first batch arrives | 577 | 691 | 943 | 177 | 16 | 26 | 1 | 57 |
| transfer | the last batch arrives | 620 | 785 | 1158 | 53 | 12 | 56 | 2 | 30 |
| verify and fsync | every record is durable | 633 | 793 | 1184 | 11 | 17 | 66 | 5 | 12 |
| checks | `complete` | 888 | 1127 | 1680 | 239 | 6 | 27 | 0 | 67 |
| all | | | | | 891 | 9 | 36 | 2 | 53 |

- 1.68 s, `no_udp`: +274 ms waiting in checks, +178 ms waiting in join
- 1.53 s, `no_udp`: +177 ms waiting in join, +119 ms computing in transfer
- 1.47 s, `port_restricted`: +291 ms waiting in checks, +234 ms computing in checks
- 1.37 s, `no_udp`: +220 ms waiting in join, +87 ms waiting in transfer

### `ordinary_week`

40 runs. The limit is 0.46 s: 4 round trips, and 0.14 s of downlink. The median is 2.87 times that, and the last run 5.25 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 150 | 180 | 222 | 156 | 7 | 82 | 9 | 2 |
| join | a neighbor is known | 320 | 362 | 530 | 166 | 3 | 11 | 0 | 86 |
| dial | the first sync message | 415 | 513 | 702 | 106 | 15 | 21 | 1 | 63 |
| discovery | the first batch arrives | 659 | 854 | 1303 | 254 | 25 | 25 | 1 | 50 |
| transfer | the last batch arrives | 1011 | 1258 | 1871 | 349 | 28 | 42 | 1 | 29 |
| verify and fsync | every record is durable | 1018 | 1265 | 1878 | 12 | 9 | 81 | 3 | 7 |
| checks | `complete` | 1316 | 1605 | 2412 | 278 | 4 | 33 | 0 | 62 |
| all | | | | | 1322 | 15 | 36 | 2 | 47 |

- 2.41 s, `no_udp`: +205 ms waiting in join, +190 ms waiting in checks
- 2.38 s, `no_udp`: +234 ms waiting in checks, +208 ms waiting in discovery
- 2.22 s, `no_udp`: +225 ms waiting in checks, +224 ms waiting in discovery
- 1.70 s, `symmetric`: +221 ms waiting in checks, +83 ms waiting in transfer

### `peak_week`

10 runs. The limit is 5.75 s: 4 round trips, and 5.43 s of downlink. The median is 1.16 times that, and the last run 1.57 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 105 | 173 | 195 | 125 | 12 | 59 | 24 | 5 |
| join | a neighbor is known | 328 | 546 | 682 | 239 | 3 | 6 | 0 | 90 |
| dial | the first sync message | 420 | 712 | 779 | 100 | 16 | 13 | 1 | 70 |
| discovery | the first batch arrives | 712 | 1109 | 1268 | 314 | 46 | 18 | 0 | 36 |
| transfer | the last batch arrives | 6335 | 8238 | 8509 | 5797 | 89 | 9 | 0 | 2 |
| verify and fsync | every record is durable | 6357 | 8273 | 8522 | 28 | 4 | 89 | 7 | 0 |
| checks | `complete` | 6651 | 8803 | 9048 | 284 | 3 | 31 | 0 | 66 |
| all | | | | | 6887 | 77 | 12 | 1 | 10 |

- 9.05 s, `no_udp`: +1649 ms computing in transfer, +483 ms waiting in transfer

### `empty_disk`

10 runs. The limit is 10.99 s: 4 round trips, and 10.67 s of downlink. The median is 1.10 times that, and the last run 1.48 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 69 | 121 | 132 | 79 | 17 | 45 | 20 | 19 |
| join | a neighbor is known | 314 | 340 | 523 | 236 | 2 | 9 | 0 | 89 |
| dial | the first sync message | 400 | 468 | 718 | 96 | 11 | 18 | 1 | 70 |
| discovery | the first batch arrives | 652 | 807 | 1215 | 268 | 16 | 25 | 1 | 58 |
| transfer | the last batch arrives | 11764 | 13076 | 15709 | 11229 | 93 | 5 | 0 | 2 |
| verify and fsync | every record is durable | 11771 | 13097 | 15716 | 11 | 13 | 61 | 8 | 18 |
| checks | `complete` | 12107 | 13315 | 16248 | 273 | 3 | 31 | 0 | 66 |
| all | | | | | 12192 | 86 | 7 | 0 | 7 |

- 16.25 s, `no_udp`: +3139 ms computing in transfer, +605 ms waiting in transfer

### What that shows

- **The small cases wait.** They take 2.6 and 2.9 times the limit, and the link is busy for a tenth of that. `overnight` has about 10 round trips instead of 4: 3 to join, 1 to dial, 2 for discovery and the records, and 1 to 4 for the checks.
- **The large cases are near the limit**, at 1.16 and 1.10 times. What remains is the same round trips, and the bytes.
- **The last runs were last because of their path.** All 8 runs without UDP are among the slowest of their case: each round trip passes a forwarder. The slow `symmetric` runs of the large cases also had a killed holder, so the two causes are not separated there.
- **The disk is not a step.** It has at most 2% of any case, and the last verification and fsync take 11 to 28 ms. This virtual disk took 1.6 ms for a small append and its fsync (p90: 4 ms).
- **Opening the store is off the critical path** at this size. It ends at 150 ms, and the join, which runs beside it, at 320 ms.

## After the changes: 4005f1ca

The same machine, seeds and run counts, at a load average of 70 to 330. The changes have their own entries; this build has all of them together.


### `overnight`

40 runs. The limit is 0.34 s: 4 round trips, and 0.02 s of downlink. The median is 1.87 times that, and the last run 3.08 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 145 | 165 | 178 | 146 | 9 | 79 | 10 | 2 |
| join | a neighbor is known | 313 | 334 | 512 | 169 | 7 | 12 | 0 | 81 |
| dial | the first sync message | 318 | 337 | 580 | 4 | 70 | 10 | 0 | 19 |
| discovery | the first batch arrives | 492 | 510 | 759 | 174 | 23 | 22 | 0 | 54 |
| transfer | the last batch arrives | 625 | 650 | 971 | 131 | 15 | 62 | 0 | 23 |
| verify and fsync | every record is durable | 632 | 654 | 978 | 6 | 3 | 91 | 0 | 6 |
| checks | `complete` | 639 | 723 | 1052 | 13 | 3 | 57 | 1 | 40 |
| all | | | | | 642 | 13 | 42 | 2 | 42 |

- 1.05 s, `no_udp`: +156 ms waiting in join, +58 ms waiting in checks
- 0.98 s, `no_udp`: +114 ms waiting in join, +71 ms waiting in transfer
- 0.95 s, `no_udp`: +160 ms waiting in join, +50 ms waiting in transfer
- 0.74 s, `public`: +51 ms computing in checks, +40 ms waiting in checks

### `ordinary_week`

40 runs. The limit is 0.46 s: 4 round trips, and 0.14 s of downlink. The median is 1.78 times that, and the last run 2.61 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 135 | 151 | 177 | 136 | 9 | 80 | 10 | 1 |
| join | a neighbor is known | 318 | 341 | 546 | 183 | 7 | 11 | 0 | 82 |
| dial | the first sync message | 320 | 341 | 553 | 2 | 73 | 11 | 3 | 13 |
| discovery | the first batch arrives | 537 | 566 | 797 | 219 | 34 | 19 | 0 | 47 |
| transfer | the last batch arrives | 771 | 929 | 1162 | 239 | 47 | 43 | 1 | 9 |
| verify and fsync | every record is durable | 780 | 938 | 1175 | 11 | 7 | 91 | 1 | 1 |
| checks | `complete` | 820 | 1067 | 1204 | 46 | 2 | 80 | 0 | 18 |
| all | | | | | 835 | 26 | 38 | 2 | 34 |

- 1.20 s, `no_udp`: +173 ms waiting in join, +48 ms waiting in transfer
- 1.15 s, `no_udp`: +117 ms waiting in join, +70 ms computing in transfer
- 1.10 s, `no_udp`: +109 ms waiting in join, +39 ms computing in join
- 1.07 s, `public`: +111 ms waiting in transfer, +84 ms waiting in checks

### `peak_week`

10 runs. The limit is 5.38 s: 4 round trips, and 5.06 s of downlink. The median is 1.11 times that, and the last run 1.23 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 93 | 115 | 131 | 97 | 11 | 72 | 11 | 6 |
| join | a neighbor is known | 314 | 356 | 518 | 221 | 6 | 11 | 0 | 83 |
| dial | the first sync message | 320 | 363 | 518 | 5 | 72 | 12 | 0 | 16 |
| discovery | the first batch arrives | 579 | 633 | 799 | 256 | 48 | 17 | 0 | 35 |
| transfer | the last batch arrives | 5964 | 6138 | 6614 | 5389 | 94 | 5 | 0 | 2 |
| verify and fsync | every record is durable | 5964 | 6146 | 6630 | 11 | 6 | 86 | 4 | 3 |
| checks | `complete` | 5984 | 6146 | 6644 | 9 | 6 | 67 | 0 | 27 |
| all | | | | | 5988 | 87 | 7 | 0 | 6 |

- 6.64 s, `no_udp`: +400 ms computing in transfer, +153 ms waiting in join

### `empty_disk`

10 runs. The limit is 10.27 s: 4 round trips, and 9.95 s of downlink. The median is 1.06 times that, and the last run 1.16 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 61 | 97 | 101 | 64 | 18 | 55 | 20 | 8 |
| join | a neighbor is known | 310 | 322 | 480 | 265 | 5 | 12 | 0 | 83 |
| dial | the first sync message | 311 | 329 | 480 | 2 | 14 | 24 | 0 | 62 |
| discovery | the first batch arrives | 505 | 556 | 716 | 194 | 31 | 21 | 2 | 46 |
| transfer | the last batch arrives | 10878 | 11817 | 11882 | 10451 | 94 | 4 | 0 | 1 |
| verify and fsync | every record is durable | 10888 | 11824 | 11908 | 22 | 0 | 56 | 44 | 0 |
| checks | `complete` | 10925 | 11854 | 11937 | 32 | 0 | 84 | 0 | 16 |
| all | | | | | 11029 | 90 | 5 | 0 | 4 |

- 11.94 s, `symmetric`, a holder killed: +2479 ms computing in transfer, +379 ms waiting in transfer

### What stands in the way now

- **Round trips still bound the small cases,** at 1.9 and 1.8 times the limit. The dial and the checks have left the critical path. What remains is the start, 3 round trips to join, 2 to the first batch, and 1 or more for further records.
- **The tail is the path without UDP.** Its join ends 0.2 s later, and each later round trip is longer.
- **The large cases are at the link's limit,** which is busy for 87 and 90% of the time. Only fewer bytes would help.
- **One cost rose:** the benchmark's concurrent writes now take a median of 170 ms instead of 87 ms.

## With fewer round trips: 7c511f11

[The changes](small-catch-up-latency.md) have their own entry. Six copies of the benchmark shared a machine without AVX-512 and its disk, and in the large cases a seventh. The host withheld 24 s of CPU time
during the small cases and 168 s during the large ones. The figures of 4005f1ca below are from an earlier series of five copies, so the two did not alternate.

### `overnight`

312 runs. The limit is 0.34 s. The median is 1.6 times that, and the last run 3.7 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 150 | 295 | 514 | 180 | 9 | 63 | 21 | 7 |
| join | a neighbor is known | 311 | 426 | 711 | 142 | 7 | 12 | 0 | 81 |
| dial | the first sync message | 317 | 436 | 720 | 7 | 56 | 14 | 30 | 0 |
| discovery | the first batch arrives | 409 | 516 | 807 | 88 | 21 | 16 | 5 | 58 |
| transfer | the last batch arrives | 527 | 676 | 985 | 107 | 19 | 35 | 9 | 37 |
| verify and fsync | every record is durable | 539 | 695 | 985 | 14 | 7 | 28 | 54 | 11 |
| checks | `complete` | 553 | 713 | 1275 | 25 | 17 | 25 | 2 | 56 |

- 1.27 s, `symmetric`: 554 ms in the checks
- 1.05 s, `no_udp`: 201 ms in the checks
- 0.99 s, `no_udp`: the join ended after 611 ms

### `ordinary_week`

312 runs. The limit is 0.46 s. The median is 1.7 times that, and the last run 2.9 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 131 | 258 | 522 | 158 | 10 | 61 | 19 | 10 |
| join | a neighbor is known | 308 | 401 | 554 | 162 | 7 | 11 | 0 | 82 |
| dial | the first sync message | 314 | 405 | 598 | 7 | 58 | 12 | 30 | 0 |
| discovery | the first batch arrives | 492 | 581 | 785 | 176 | 35 | 16 | 5 | 44 |
| transfer | the last batch arrives | 735 | 894 | 1149 | 254 | 51 | 32 | 5 | 12 |
| verify and fsync | every record is durable | 776 | 941 | 1160 | 31 | 2 | 38 | 56 | 4 |
| checks | `complete` | 792 | 966 | 1321 | 9 | 1 | 25 | 3 | 70 |

- 1.32 s, `port_restricted`: 441 ms in the checks
- 1.27 s, `port_restricted`: 342 ms in the checks, and 67 rounds instead of about 35
- 1.26 s, `public`: 296 ms in the checks

### `peak_week`

102 runs. The limit is 5.25 s. The median is 1.13 times that, and the last run 1.35 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 118 | 326 | 714 | 149 | 13 | 55 | 16 | 16 |
| join | a neighbor is known | 324 | 444 | 848 | 193 | 7 | 15 | 0 | 78 |
| dial | the first sync message | 331 | 444 | 848 | 4 | 76 | 11 | 13 | 0 |
| discovery | the first batch arrives | 506 | 550 | 1025 | 165 | 51 | 17 | 1 | 30 |
| transfer | the last batch arrives | 5898 | 6470 | 7013 | 5422 | 89 | 9 | 0 | 1 |
| verify and fsync | every record is durable | 5922 | 6526 | 7088 | 28 | 2 | 71 | 22 | 5 |
| checks | `complete` | 5924 | 6541 | 7096 | 9 | 1 | 59 | 0 | 40 |

The four slowest, 6.89 to 7.10 s, are three `symmetric` runs and one `no_udp` run. Their transfers took 6.0 to 6.5 s.

### `empty_disk`

102 runs. The limit is 10.01 s. The median is 1.07 times that, and the last run 1.30 times. Durations and shares are of the fastest 90%.

| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | link % | computing % | disk % | waiting % |
|---|---|---|---|---|---|---|---|---|---|
| start and open | the API answers | 64 | 305 | 676 | 114 | 14 | 34 | 20 | 32 |
| join | a neighbor is known | 310 | 389 | 933 | 215 | 5 | 13 | 0 | 82 |
| dial | the first sync message | 314 | 410 | 943 | 5 | 19 | 15 | 29 | 37 |
| discovery | the first batch arrives | 528 | 571 | 1152 | 193 | 33 | 28 | 2 | 37 |
| transfer | the last batch arrives | 10637 | 11340 | 12761 | 10165 | 94 | 5 | 0 | 1 |
| verify and fsync | every record is durable | 10645 | 11497 | 12783 | 14 | 2 | 87 | 9 | 2 |
| checks | `complete` | 10686 | 11526 | 12989 | 35 | 1 | 61 | 10 | 28 |

The four slowest, 11.90 to 12.99 s, are all `no_udp`.

### What stands in the way at 7c511f11

- **The small cases meet their targets, barely, and their p99 has hardly moved:** 0.97 and 1.18 s against 0.97 and 1.21 s. `ordinary_week` has the same median. Its first batch comes 45 ms sooner, and the disk now has a share in every phase, probably from the other copies.
- **Their tail has moved from the path without UDP to the checks.** Five of the six slowest runs spent 0.2 to 0.55 s there. These runs have no trace. In traced ones, such a check had met a change of voters and asked them two or three times.
- **The tail of the large cases is worse than before:** 12 of 102 runs of `peak_week` miss, against 3 of 65. Five of them have direct paths, which suggests the busier machine; I did not separate that from the changes.
- **Forwarded transfers miss on a quiet machine too.** They start 0.5 s later, and their last second uses about half of the downlink. [Six settings of the preemption](small-catch-up-latency.md#the-end-of-a-forwarded-transfer) did not change that.
- **Not traced:** one return of 3.10 s with 11 million records, and one of 1.92 s without UDP under loss.

## With a queue of work units: 295053c0

The median end of each phase in ms, from the runs of [the targets](catch-up-targets.md), which also has the slowest runs and what stands in the way.

| Case | Open | Join | Dial | First batch | Last batch | Durable | `complete` | The downlink's busy time |
|---|---|---|---|---|---|---|---|---|
| `overnight` | 154 | 312 | 316 | 406 | 525 | 540 | 550 | 20 |
| `ordinary_week` | 134 | 306 | 309 | 487 | 728 | 767 | 781 | 130 |
| `peak_week` | 113 | 317 | 322 | 498 | 5,905 | 5,934 | 5,940 | 4,800 |
| `empty_disk` | 66 | 312 | 317 | 446 | 10,433 | 10,456 | 10,493 | 9,450 |

## Against the release

ab73845 has another wire format, so it ran in its own, easier benchmark: 8 holders, a warm cache and a join of one hop. The two alternated three times on a machine without other work, five copies at a time.
Times are the median and the maximum, with the number of runs.

| Case | ab73845, no holder killed | ab73845, a holder killed | 4005f1ca, no holder killed | 4005f1ca, a holder killed |
|---|---|---|---|---|
| `overnight` | 0.72, 1.26 s (40) | 17.25, 17.44 s (5) | 0.62, 1.09 s (250) | 0.62, 0.99 s (60) |
| `ordinary_week` | 1.10, 1.18 s (5) | No run | 0.80, 1.26 s (250) | 0.81, 1.13 s (60) |
| `peak_week` | 6.65, 9.47 s (13) | No run | 5.99, 6.72 s (55) | 6.02, 6.86 s (10) |
| `empty_disk` | 11.90, 12.25 s (2) | No run | 10.89, 11.64 s (55) | 10.98, 12.31 s (10) |

I gave the release's benchmark too little time, 190 s, so it has few runs, and a slow run that was under way then is missing. 43fbcdb and Kitsune2 were not compared.

The loopback ratio to the roofline is noisy on the shared machine: 1.48 in one run and 1.16 in a later one. The roofline itself was 659,000 and 532,000 records/s in them.

## Making the benchmark as hard as a real return

| Condition | How | Rejected |
|---|---|---|
| Week-old state | The whole network first runs with its clocks a week behind, on the week-old half of the records. The returning peers' state files are copied then. The others restart with the current time and records. | Setting only the returning peer's clock: its files hold network time. |
| A join of several hops | The remembered public peers have the lowest replication parameter and positions opposite the returning peers, so their views do not reach them. | A ring of several hundred peers. The corpus covers the whole ring, so its holders would need a view of all of them, which no real peer has. |
| A cold cache | `posix_fadvise` on the peer's files and on its own copy of the binary | Dropping the machine's cache |
| 18 holders | Sealed log files and the snapshot are hard links, on a tmpfs | The returning peer's disk, whose journal they would share |

The join took four layouts:

| Layout | End of the join at e0351611 | Why |
|---|---|---|
| Every bystander has a small view | 0.3 s, later 0.6 s | Not traced. Probably the survivor's view first spanned the ring, and the returning peer later had to piece its own together. |
| Sources in one half of the ring, bystanders in the other | The set-up lost its quorum for good, twice | One proposer was nearest for half of the ring, in 60 ranges. It replaced none of 8 voters that stopped cleanly within 30 s. |
| Both spread over the ring; 1 or 3 public survivors | 0.9 to 1.5 s | A week's departures take a minute here, and stopped public returning peers remain routes. The referrals probably named 2 to 4 offline peers, which the search asks in turn, 0.3 s each. |
| The same, with a live public peer beside the returning ones | 0.3 s, and 0.6 s in some runs | Kept |

The third layout is a hard case worth keeping in mind. Its medians and maxima were 1.76 and 3.30 s (`overnight`), 2.17 and 2.96 s (`ordinary_week`), and 7.89 and 10.18 s (`peak_week`), in 20 runs each.

Still easier than reality: the sources read from memory, the virtual disk is fast, and all links have the same round trip.

## Among 4,000 peers

Real processes on 100 one-core machines with 40 peers each, one run per build; [the method](rehearsal-with-voters.md#method). This is a tenth of the full network, and a slice has about 12,000 records instead of a million.
The run of 40,000 peers costs 15 times as much, and waits until this one is clean. About 200 peers return after a week and lack 10,000 records, while the network takes 300 writes/s and 5% of its machines die.

The limit is that of `ordinary_week`, 0.46 s, if the shared core has time for 0.06 s of verification. Each moment of a catch-up counts for one step, by the peer's own log line. Times are in ms, from the opening of the store.

| Step | e0351611: 50%, 90%, last | 597e1ae0: 50%, 90%, last | Its mean in the fastest 90% | In the slowest 10% | Mostly |
|---|---|---|---|---|---|
| Opening | 26, 55, 330 | 31, 101, 1,646 | 38 | 249 | Computing |
| Join, and waiting for holders | 256, 463, 986 | 259, 445, 2,830 | 288 | 808 | Round trips |
| Dial | 5, 42, 185 | 0, 8, 11,859 | 7 | 651 | Round trips |
| Discovery | 221, 352, 692 | 246, 472, 9,911 | 264 | 1,060 | Round trips |
| Transfer | 137, 309, 5,167 | 31, 269, 1,680 | 61 | 506 | The link |
| Verification | 186, 339, 1,305 | 185, 392, 2,552 | 191 | 761 | Computing, or waiting for the core |
| Append and fsync | 230, 434, 1,370 | 338, 670, 3,262 | 342 | 1,174 | The disk, or waiting for the core |
| Checks | 304, 532, 1,083 | 116, 199, 1,319 | 133 | 302 | Round trips |
| All | 1,466, 2,222, 8,728 | 1,292, 2,154, 35,278 | 1,305 | 5,396 | 2.8 times the limit at the median |

The join's percentiles leave out the wait for holders. Before the loss, the machines spent 18% of their time in programs, 21% in the kernel, 1% waiting for the disk and 51% idle; the host stole 9%.

**The last ones were last because of a fault elsewhere.** 14 of the 20 slowest started within 35 s after the machines died, against 27 of the other 181. The repairs then fill the shared cores, and every step of a catch-up takes 3 to 4 times as long, the local ones too.
On a shared core, verification and fsync are 41% of a catch-up, against 2% on the single machine above.

## Among 12,000 peers, and with full stores on separate machines

Real processes at 0c3ce6e0, one run each; [the method](rehearsal-with-voters.md#the-answers). The figures are means in ms, from the peers' own log lines, for returns that lack 10,000 records. An append now counts only while nothing is received or verified,
so that row is not comparable with the table of 4,000 peers.

| Step | 12,000 peers, 40 per core: fastest 90% of 498 | Slowest 10% | A million records each, 8 peers per core: 90 returns | The same, 113 at once | Mostly |
|---|---|---|---|---|---|
| Opening | 21 | 24 | 134 | 791 | Computing |
| Join, and waiting for holders | 286 | 499 | 152 | 80 | Round trips |
| Dial | 9 | 28 | 7 | 4 | Round trips |
| Discovery | 230 | 279 | 250 | 1,122 | Round trips; at once, computing |
| Transfer | 95 | 187 | 118 | 1,305 | The link; at once, the sources' cores |
| Verification | 192 | 243 | 156 | 1,259 | Computing |
| Append and fsync | 10 | 16 | 11 | 136 | The disk |
| Checks | 19 | 49 | 77 | 293 | Round trips |
| All | 856 | 1,321 | 907 | 4,970 | 1.9 times the limit of 0.46 s, if alone |

The slowest are now slow mostly because of their join, which took up to 1 s, and no longer because of repairs elsewhere: the 283 returns after the loss of 5% of the machines had a p99 of 1.70 s, and the 300 before it 1.58 s.

## Among 40,000 peers: 87693004

Real processes on 500 machines with 80 peers per core, one run; [its entry](run-of-40000-peers.md) has the faults. The table has only what that run recorded. The limit is that of `ordinary_week`, 0.46 s.

| Returns that lack 10,000 records | Count | 50% | 90% | 99% | Last |
|---|---|---|---|---|---|
| All, from process start to `complete` | About 2,000 | 1.4 s, 3 times the limit | Not kept | 9.9 s, 22 times | 74 s |
| On a hub with 4 cores, by the peer's log | 54 | 0.88 s | 1.2 s | | 2.0 s |
| On a core that was under 55% busy | 1,222 | 1.2 s | 1.7 s | 2.9 s | 13.5 s |
| 55 to 75% busy | 622 | 1.5 s | 2.9 s | 6.9 s | 18.7 s |
| Over 75% busy | 70 | 2.8 s | 12.2 s | | 30.2 s |

| Step | Mean of the fastest 90% | Of the slowest 10% |
|---|---|---|
| Join | 0.30 s | 0.66 s |
| Discovery | 0.26 s | 0.63 s |
| Verification, with its wait for the core | 0.6 s | 2.2 s |

**The last ones were last because their machine was busy,** and it was busy with overhead. The limits tester, a model, profiled 320 real peers of 69876ded on one machine, in one run.
The floors are arithmetic, for the same packets and cryptography, at 11 µs per datagram.

| Cost in all peers | CPU time | Floor | Packets | Share of a peer's 2.0 ms/s at the design's load |
|---|---|---|---|---|
| An idle peer, per second | 1.16 ms | 0.05 ms | 2.9 | 58% |
| A write | 9.95 ms | 1.4 ms | 28 | 37% |
| A hit without a quorum; a miss | 1.41; 2.26 ms | 0.09; 0.27 ms | 3.8; 14.5 | 5% |

**Not measured in that run:** the quantiles of each step; a return's time on the core, waiting for the core and on the link; and the machines' time in programs, in the kernel and on the disk.
Its few figures came from scripts beside the benchmark. `lumen-bench check` now prints all of these as two tables.

## Among 40,000 peers: 46167322

Real processes, with the same machines' count, load and faults as above; [one run](second-run-of-40000-peers.md). The limit is 0.46 s: 4 round trips and the downlink's time. The median is 2.2 times that, and the p99 of 3.8 s is 8 times.
Steps are from each peer's log, and its use of the core and the link from the benchmark. Times are in ms, for the 1,953 returns whose machine survived.

| | 50% | 90% | Last | Mean of the fastest 90% | Of the slowest 10% |
|---|---|---|---|---|---|
| From process start to `complete` | 1,027 | 1,533 | 14,435 | 1,023 | 2,404 |
| Opening | 26 | 62 | 1,520 | 30 | 86 |
| Join | 275 | 423 | 1,393 | 273 | 381 |
| Waiting for holders | 4 | 16 | 604 | 6 | 27 |
| Dial | 0 | 3 | 509 | 7 | 15 |
| Discovery | 226 | 328 | 1,630 | 233 | 363 |
| Transfer | 25 | 154 | 3,763 | 48 | 152 |
| Verification, with its wait for the core | 320 | 621 | 7,465 | 323 | 887 |
| Append and fsync | 10 | 29 | 378 | 13 | 39 |
| Checks | 9 | 104 | 10,990 | 21 | 277 |
| Use: computing | 270 | 373 | 855 | 267 | 405 |
| Use: the link | 216 | 253 | 624 | 211 | 243 |
| Use: waiting for the core, summed over threads | 885 | 1,879 | 29,689 | 914 | 3,183 |

In the fastest 90%, a peer computes for 26% of its time and its link is busy for 21%; the two overlap. The disk has 1%. The join and discovery, which are mostly round trips, take half.

| Machines, in % | Programs | Kernel, with sending | Disk wait | Stolen | Idle | Busy: p50, p90, p99 |
|---|---|---|---|---|---|---|
| Idle peers | 9 | 12 | 0 | 2 | 76 | 22, 32, 55 |
| The design's load, with returns | 21 | 19 | 2 | 2 | 56 | 41, 55, 78 |
| 30 s after the loss of 5% | 28 | 21 | 1 | 2 | 47 | 50, 68, 88 |
| The partition's second half | 50 | 28 | 0 | 2 | 20 | 86, 100, 100 |
| 30 s after the heal | 51 | 30 | 0 | 2 | 17 | 90, 99, 100 |

**Why the last ones were last.** Of the 20 slowest, 15 waited for their core: their verification took 0.7 to 7.5 s. Twelve of those started within 35 s of the loss, and two machines had six of them.
The other 5 had fetched their records, and then spent 3 to 11 s in checks, with 74 to 247 rounds instead of about 30. That is a bug, and untraced.
The p99 was 2.9 s before the loss, 4.8 s in the 35 s after it, and 2.0 s later. The 54 returns on hubs, with 4 cores, took 0.82 s at p50 and at most 2.1 s.

## The full tables of 7c511f11

### Catch-up

Real processes of commit 7c511f11 without a relay, on a virtual machine with 32 AMD EPYC cores without AVX-512. It ran six or seven copies of the benchmark at a time, with different seeds and one disk.
The runs include those with a killed holder. A p99 needs 300 runs, so the large cases have none. Bold figures miss their target.

| Case | Missing records | Runs | Median | p90 | p99 | Maximum | Target p99 | Runs over it | Limit | Link bytes per record |
|---|---|---|---|---|---|---|---|---|---|---|
| `overnight` | 623 | 312 | 0.55 s | 0.71 s | 0.97 s | 1.27 s | 1.0 s | 2 | 0.34 s | 520 |
| `ordinary_week` | 10,368 | 312 | 0.79 s | 0.97 s | 1.18 s | 1.32 s | 1.2 s | 3 | 0.46 s | 184 |
| `peak_week` | 500,108 | 102 | 5.92 s | **6.54 s** | | **7.10 s** | 6.5 s | 12 | 5.25 s | **123** |
| `empty_disk` | 1,000,379 | 102 | 10.69 s | 11.53 s | | **12.99 s** | 12 s | 3 | 10.01 s | 120 |

The limit is arithmetic: 4 round trips, and the received packets at 100 Mbit/s. The target for the large cases' link bytes is 120 per record.
At most 0.6% of a run's records arrived twice, and anonymous memory peaked at 92 MiB. [The journal](where-the-time-goes.md) has the phases.

The next tables give the median and the maximum, with the number of runs. Peers without UDP cause 4 of the misses of `peak_week`, and all of `empty_disk`.

| Case | `public` | `port_restricted` | `symmetric` | `no_udp` | Any kind, a holder killed |
|---|---|---|---|---|---|
| `overnight` | 0.54, 0.85 s (63) | 0.55, 0.96 s (203) | 0.56, 1.27 s (31) | 0.86, 1.05 s (15) | 0.56, 0.93 s (60) |
| `ordinary_week` | 0.77, 1.26 s (63) | 0.78, 1.32 s (203) | 0.86, 1.06 s (31) | 1.02, 1.17 s (15) | 0.80, 1.18 s (60) |
| `peak_week` | 5.85, 6.87 s (21) | 5.92, 6.74 s (66) | 6.22, 7.10 s (10) | 6.60, 6.89 s (5) | 5.92, 6.87 s (18) |
| `empty_disk` | 10.67, 11.87 s (21) | 10.64, 11.53 s (66) | 11.25, 11.88 s (10) | 12.11, 12.99 s (5) | 10.64, 11.20 s (18) |

### Harder conditions

The same machine and commit. These few runs give no p99, and need not include every kind of peer.
The target of the first three rows is 1.5 times that of the case.

| Options | `overnight` | `ordinary_week` | `peak_week` | `empty_disk` |
|---|---|---|---|---|
| `--disturbance packet_loss`: 1% | 0.51, 0.73 s (10) | 0.89, **1.92 s** (10) | 5.96, 6.65 s (4) | 10.84, 10.88 s (3) |
| `--disturbance slow_source` | 0.52, 0.83 s (10) | 0.97, 1.22 s (9) | 6.00, 6.18 s (4) | 10.59, 10.67 s (3) |
| `--disturbance source_dies` | 0.61, 1.30 s (10) | 0.79, 1.39 s (5) | 5.88, 6.50 s (4) | 10.84, 11.12 s (3) |
| `--disturbance killed_halfway` | | 1.15, 1.21 s (3) | | |
| `--disturbance mass_return` | | 1.00, 1.05 s (3) | | |
| `--disturbance equal_counts`; the surplus spreads later, by gossip | | 0.89 s (1) | | |
| `--payload-tables`: the 15,800 rows of five public tables, repeated | | | 5.46, 6.10 s (5) | 9.83, 9.97 s (5) |
| `--records 11000000`; target 2.0 s | | 1.33, **3.10 s** (10) | | |

### CPU and memory

`peak_week`, on that kind of machine. Storage has the time to open a store.

| Measure | Target | Result | Runs |
|---|---|---|---|
| `--cores 1`, beside 6 other copies: median and maximum | 7 s | **9.2, 10.1 s** | 10 |
| `--unshaped`: median CPU time per record | | 14.0 µs | 6 |
| The same, over that of `lumen-bench roofline` on 4 cores | 1.3 | **1.35** | 6 |
| Peak anonymous memory of those runs | 94 MiB | 90 MiB | 6 |
| The rate on 8 cores, over that of Kitsune2 | 25 | **20.2** | 3 |

The memory target is 48 MiB plus 48 B per record. A slice of 11 million records took 445 MiB of its 552.
