# Timing Kitsune2 fairly

Kitsune2's test store scans every op for each query, so the comparison brings its own. The first version indexed ops by
creation time only. It gave 19,700 records/s at 100,000 records, but did not finish 1,000,000 within 200 s under any of four
settings. Kitsune2 queries each of its 512 sectors separately, so that index made it scan each time range 512 times: the
harness was measuring itself. With one index per sector, at 1,000,000 records (five runs at once on 10 cores):

| Op bytes per round | Interval | Records/s |
|---|---|---|
| 400,000 | 50 ms | 19,161 |
| 400,000 | 30 ms | 18,487 |
| 400,000 | 80 ms | 12,166 |
| 1,600,000 | 110 ms | Not finished in 75 s |
| 100,000 | 5 ms | Not finished in 75 s |

The first setting caps the rate at 20,000 records/s, but the second, with a higher cap, was no faster. The timer starts when
the first op arrives, which leaves out Kitsune2's start-up.

On a quiet Zen 3, the 50 ms interval gave 19,269 records/s and the 30 ms interval 3,437, so `scripts/compare-kitsune2` runs only the first.
lumen needs about 290,000 records/s for 15 times this rate; catch-up-pipeline.md continues from there.

## At dc879a04

Real processes on 32 virtual AMD EPYC cores without AVX-512, in one repetition of the script, beside another loopback benchmark. lumen took 1.29 s (median of 3 runs), or 387,643 records/s, and Kitsune2 26.0 s, or 19,228.
That is **20.2 times, against a target of 25**, which means 1.04 s. lumen used 8.2 s of CPU time on its 8 cores, so even without its start and discovery it would need 1.03 s. Only [less CPU time per record](floating-point-lanes.md) can close the gap.
