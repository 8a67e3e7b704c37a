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

## All fixes through c4dd2ef

Real processes of `lumen-bench catch-up`, `requests` and `import-export` on a fresh 32-core virtual machine, 7c5a24b and c4dd2ef alternately. Semicolons separate the 3 runs.
`requests` ran beside the catch-ups, on other cores. The first run of c4dd2ef waited 70 s for the host's CPUs. A time limit cut off the loopback catch-ups in 5 of 6 runs, and the output cannot exclude a stall there.
The 9 s outside the timed catch-ups are untraced. Slow disks are not measured.

### Catch-up on the home network: 500,000 records, tmpfs, seconds

| Figure | 7c5a24b | c4dd2ef | Medians | Ratio | Ranges of the runs overlap |
|---|---|---|---|---|---|
| overnight | 0.670 0.726 0.988; 0.679 0.673 0.898; 0.647 0.653 0.698 | 0.679 0.732 0.945; 0.710 0.711 0.826; 0.621 0.663 0.983 | 0.679, 0.711 | 1.05 | yes |
| ordinary_week | 1.315 1.133 1.320; 1.195 1.124 1.110; 1.124 1.130 1.431 | 1.372 1.004 0.955; 1.027 1.006 1.070; 1.095 1.030 1.166 | 1.13, 1.027 | 0.91 | **no** |
| peak_week | 3.764 3.704 3.759; 3.721 3.601 3.710; 3.689 3.721 3.798 | 3.752 3.707 3.797; 4.182 3.742 3.849; 4.135 3.604 3.800 | 3.721, 3.8 | 1.02 | yes |
| empty_disk | 6.890 6.450 6.564; 6.466 6.701 6.412; 6.476 6.497 6.793 | 6.570 6.431 6.968; 6.445 6.606 6.490; 6.932 6.565 6.668 | 6.497, 6.57 | 1.01 | yes |
| Whole command with set-up | 148; 141; 143 | 152; 152; 150 | 143, 152 | 1.06 | **no** |

### Requests: 32 peers, home network, ext4, 450 writes and 300 reads per run

| Figure | 7c5a24b | c4dd2ef | Medians | Ratio | Ranges of the runs overlap |
|---|---|---|---|---|---|
| Write p50, ms | 86; 85; 85 | 88; 87; 86 | 85, 87 | 1.02 | yes |
| Write p99, ms | 168; 167; 166 | 172; 171; 170 | 167, 171 | 1.02 | **no** |
| Write maximum, ms | 170; 169; 167 | 175; 174; 173 | 169, 174 | 1.03 | **no** |
| CPU per write, ms | 12.1; 12.1; 11.3 | 15.4; 13.6; 12.2 | 12.1, 13.6 | 1.12 | **no** |
| Datagrams per write | 32.2; 34.0; 35.0 | 36.5; 35.5; 34.2 | 34, 35.5 | 1.04 | yes |
| Read p50, ms | 1; 1; 1 | 1; 1; 1 | 1, 1 | 1.00 | yes |
| Read p99, ms | 164; 83; 163 | 84; 163; 164 | 163, 163 | 1.00 | yes |
| Read maximum, ms | 164; 164; 166 | 164; 164; 164 | 164, 164 | 1.00 | yes |
| CPU per read, ms | 0.6; 1.1; 0.9 | 1.0; 1.2; 1.5 | 0.9, 1.2 | 1.33 | yes |
| Datagrams per read | 2.8; 1.1; 1.2 | 2.0; 1.7; 3.3 | 1.2, 2 | 1.67 | yes |
| Idle datagrams/s | 49; 68; 62 | 61; 67; 46 | 62, 61 | 0.98 | yes |

### Import and export: 16 peers, 200,000 rows, ext4

| Figure | 7c5a24b | c4dd2ef | Medians | Ratio | Ranges of the runs overlap |
|---|---|---|---|---|---|
| Import, rows/s | 42260; 37544; 39937 | 26398; 36766; 37115 | 39937, 36766 | 0.92 | **no** |
| Export jsonl, rows/s | 280460; 358885; 332786 | 223637; 335043; 345918 | 332786, 335043 | 1.01 | yes |
| Export records, rows/s | 362188; 413970; 345421 | 289415; 358979; 363625 | 362188, 358979 | 0.99 | yes |
| Export csv, rows/s | 228240; 239769; 214152 | 178114; 232505; 221852 | 228240, 221852 | 0.97 | yes |
| Repeated import, rows/s | 96754; 91640; 87864 | 79623; 101399; 78240 | 91640, 79623 | 0.87 | yes |
| Import, CPU s of all peers | 61.1; 69.1; 66.6 | 72.9; 59.0; 68.0 | 66.6, 68 | 1.02 | yes |

### Catch-up on loopback (additional, incomplete): 500,000 records, tmpfs, seconds

| Figure | 7c5a24b | c4dd2ef | Medians | Ratio | Ranges of the runs overlap |
|---|---|---|---|---|---|
| overnight | 0.106 0.097 0.112; 0.129 0.127 0.098; 0.131 0.138 0.106 | 0.141 0.160 0.136; 0.146 0.158 0.142; 0.143 0.142 0.130 | 0.127, 0.142 | 1.12 | **no** |
| ordinary_week | 0.182 0.146 0.179; 0.156 0.159 0.153; 0.185 0.147 0.143 | 0.154; 0.183 0.197 0.193; 0.189 | 0.156, 0.189 | 1.21 | yes |
| peak_week | 1.108 1.086; 1.061 0.958 0.912; 0.948 0.979 1.041 | not reached | | | |
| empty_disk | 2.295 2.257 2.246; 1.607 1.688 1.646; 1.755 1.808 1.788 | 1.903 1.706 1.868; 1.780 1.793 1.906; 1.901 1.723 1.789 | 1.788, 1.793 | 1.00 | yes |
