# Hashes in SIMD lanes

## Problem

`peak_week` on one core took 6.8 to 8.2 s against a target of 7 s, with 6.1 to 7.6 s of CPU time (5 runs of real processes). In its profile, SHA-512 had 8.5%, BLAKE3 6.7%,
and scalar arithmetic about 5%. Both hash crates vectorize only within one message, and a record has just 4 or 7 blocks.

## Options

Nanoseconds per message of 330 to 470 B, best of 300 calls with 1,024 messages, on a loaded Zen 5.

| Option | BLAKE3 | SHA-512 |
|---|---|---|
| The crates | 727 | 640 to 890 |
| Plain loops over lanes, left to the compiler, with AVX-512 | 3,008: not vectorized | 382 |
| The same with AVX2 | 2,955 | 802 |
| AVX-512 intrinsics, with a loop over BLAKE3's eight mixes | 268 | 344 |
| The same with constant indexes (kept) | 101 | 311 |

I hoped for one portable source. The compiler did not deliver it, so other CPUs keep the crates. `blake3` has a function for many inputs, but it is hidden, and takes only whole blocks of one constant length.
The test compares each length up to 1,300 B with the crates. It exercises the lanes only on a CPU with AVX-512.

The batch equation also made two reduced scalar multiplications and a constant-time range check per record. It now sums unreduced products, and reduces once per author.

## Allocators

With one heap for all threads, 45% of the context switches of a catch-up on loopback are waits for its lock. Removing them gains almost nothing.
`peak_week` on 4 cores, medians of 5 alternating runs with preloaded libraries:

| Allocator | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| glibc with one arena (kept) | 1.67 | 5.41 | 92 |
| With a larger thread cache | 1.62 | 5.36 | 96 |
| 2 arenas | 1.58 | 5.31 | 93 |
| 4 arenas | 1.53 | 5.27 | 102 |
| jemalloc with one arena | 1.58 | 5.30 | 102 |
| mimalloc | 1.54 | 5.40 | 222 |

The memory limit for this store is 94 MiB.

## Result

`lumen-bench roofline` on one core rose from 123,000 to 150,000 records/s, in each of three alternating runs on the loaded Zen 5. Both builds also differ by other changes to the peer, which that loop does not run.
`peak_week` on one core then took 6.5 to 7.1 s, with 5.6 to 6.3 s of CPU time (5 runs, not alternated with the earlier ones).

On an AMD EPYC without AVX-512, only the scalar change applies, and the same case takes 9.2 s (median of 15; at most 10.0 s). The roofline alone needs 4.4 s of that core.
The rest is spread thinly. In the Zen 5's profile, the kernel has 22%, for packets, fsyncs and thread switches, the index with its fingerprints 11%, and `malloc` and copies 6%.
