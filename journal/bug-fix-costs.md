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
