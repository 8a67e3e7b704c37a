# The combined cost of the fixes after 0.2.0

Real processes on an otherwise idle 32-core virtual machine: `lumen-bench import-export --peers 16 --rows 200000`, with 7c5a24b and 4c14cb1 alternately.
Figures are thousands of rows per second, in the order of the runs. The host was noisy, and all ranges overlap.

| Step | 7c5a24b | 4c14cb1 | Ratio of the medians |
|---|---|---|---|
| Import | 49, 39, 34 | 39, 30, 38 | 0.96 |
| Export as JSON Lines | 319, 286, 244 | 262, 207, 250 | 0.88 |
| Export as records | 482, 370, 314 | 378, 306, 364 | 0.98 |
| Export as CSV | 257, 239, 199 | 194, 173, 226 | 0.81 |
| Repeated import | 108, 104, 74 | 97, 72, 101 | 0.93 |

Under churn alone, a tester, a model, counted 0 of 7,528 misses as `unavailable` among 20 real peers, against 99 of 7,743 for 7c5a24b, and 561 of 8,053 in a network with half of each.
The stores had only 3,000 records, so handoffs took seconds.

## The fixes of networks, quotas, transfers and clients

The same command and machine, with eb3a0f1 and b45146a alternately. The last row is from `store_benchmark`. Only the ranges of the export as records do not overlap.

| Step | eb3a0f1 | b45146a | Ratio of the medians |
|---|---|---|---|
| Import | 41, 44, 48 | 43, 43, 43 | 0.97 |
| Export as JSON Lines | 286, 402, 389 | 393, 422, 380 | 1.01 |
| Export as records | 434, 404, 409 | 389, 398, 386 | 0.95 |
| Export as CSV | 236, 262, 257 | 254, 252, 264 | 0.99 |
| Repeated import | 110, 109, 106 | 109, 106, 112 | 1.00 |
| Store ingest | 956, 1051, 911 | 1118, 915, 950 | 0.99 |

Not measured: catch-up, fragmentation on paths with a small MTU, and single writes or slow disks, where the second fsync of each commit matters most.
