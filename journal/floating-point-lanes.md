# Verification without AVX-512

## Problem

Most volunteers' machines have only AVX2 or NEON. There, `peak_week` on one core took 9.2 s against a target of 7 s, and ARM had no lanes at all.
In a profile with AVX-512 disabled, verification had 60% of the peer's CPU time. Of that, the field multiplication had 37%, the squarings and additions 35%, SHA-512 9% and BLAKE3 8%.
An AVX2 multiplication was 370 instructions, of which 90 moved values between the 16 registers and memory.

## Options

Figures are µs per record for `verify_batch`, with 1,300 records of 400 B from Zipf-distributed authors: the best of 160 calls in one process, with link-time optimization.
The Zen 5 was shared, and the same binary varied by a third with its sibling thread's load, so each row gives the lowest figure seen.

| Version | AVX-512 disabled | With IFMA |
|---|---|---|
| Ten integer limbs, as in [batch-verification.md](batch-verification.md) | 7.9 | 3.05 |
| Six `f64` limbs as plain arrays, and signed digits | 16.9: a third of the operations were scalar | |
| The same with intrinsics | 6.3 | 2.6 |
| Also BLAKE3 by the crate's kernels, and two square roots at once (kept) | 5.5 | 3.0 |

The IFMA figures are within the noise of each other, except that BLAKE3 there rose from 0.10 to about 0.25 µs. The last row's two changes were not separated: by the profiles, BLAKE3 gave 0.55 µs.

| Change | Why it gains |
|---|---|
| Limbs of 42.5 bits in `f64` | A fused multiply-add gives a product's high part, and a second one the exact low part. A multiplication is 180 operations instead of 280, half of which use the adders. Sums need no carries. |
| Signed digits | 128 buckets instead of 255: a tenth of the point additions (arithmetic). The coefficients have 127 bits, so that no 17th digit arises. |
| `blake3`'s `hash_many` for all but a message's last block | It exists for SSE, AVX2 and NEON too, and replaces our own AVX-512 code. It is outside the crate's stable interface, so the version is pinned, and a test compares every length. |

The same field code now runs on ARM. Its tests pass under QEMU; **its speed there is unmeasured.** By instruction counts it should beat the scalar code that it replaces.

| Not built | Estimate |
|---|---|
| Five limbs of 51 bits | 160 operations, but no room for unreduced sums |
| Twelve limbs with exact products | 200 operations, all on the two multipliers |
| Verifying four waiting batches as one | 0.5 µs, by arithmetic; a forged record would cost four times as much |
| A cache of the authors' x coordinates | 0.4 µs, by arithmetic |
| SHA-512 in four AVX2 lanes | 0.3 µs, by arithmetic |

A wrong guess: writing the multiplication column by column did not reduce the spills (131 moves against 127), because the compiler orders the instructions itself.

## Why the arithmetic is exact

The bounds are in `fma.rs`. The largest column of a product of reduced elements has 2^47.4 of the 2^51 units that the rounding bias allows, so the factors may be sums whose lengths multiply to 12.
The point formulas need 9. A test multiplies such sums at the bound, with every combination of signs. The differential tests against curve25519-dalek are unchanged, except for scalars at the digits' carry boundary.

## The rest of the core

Outside verification, the profile is flat: the kernel has 35% of the remainder, the index with its fingerprints 13%, `malloc` and copies 10%, and decoding 5%.
Sleeping 1 or 3 ms between reads of a busy socket should have saved thread switches and acknowledgements. It took 8.7 to 9.2 s of CPU time on 4 cores in 6 runs, and 6.0 to 8.8 s on one core against 6.7 and 8.3 s without it.
The link's bytes did not change. That is within the noise, and it would blur the delays that congestion control measures, so it was not kept.

## Result

Real processes on an AMD EPYC without AVX-512. The earlier figures are from another day and benchmark layout, so these are not alternating runs.

| `peak_week` | Before | Now | Target |
|---|---|---|---|
| One core, median | 9.2 s | 8.3 and 8.6 s in two sets of 4 runs; 10.5 s in a [disturbed set](fewer-splits.md#against-earlier-versions) | 7 s |
| Loopback, CPU time per record | 15.8 µs | 14.0 µs (6 runs) | |
| The same over the roofline | 1.39 | 1.35 | 1.3 |
| Its peak memory | 97 MiB | 90 MiB | 94 MiB |

**One core still misses its target.** It uses 16 µs per record and may use 13. The roofline, which includes its waits for fsync, took 10.3 µs there; the three options that were not built would give 1.2.
The memory fell without a change that aimed at it, and 5 runs with AVX-512 peaked at 86 to 94 MiB. With 6 instead of 8 MiB of batches in ingest those took 82 to 90 MiB and about 7% more CPU time, so the limit stays.

## Three further options

On one core without AVX-512, the curve arithmetic had 38% of the peer's CPU time, SHA-512 7%, the kernel 17% and libc 7%. No other function had over 3%.
Figures are µs per record for `verify_batch` there: the medians of 100 batches of 1,300 new records, in two passes.

| Version | µs |
|---|---|
| Before | 7.28, 7.67 |
| A cache of the square roots of 32,768 keys, 2.25 MiB | 6.87, 7.70 |
| SHA-512 in four AVX2 lanes | 6.76, 6.75 |
| Both (kept) | 6.42, 6.51 |

Alternately with real processes, `peak_week` on one core took 7.8 instead of 8.5 s of CPU time (medians of 4 and 3 runs). A cached root is tested against the curve equation like a computed one.

- **Verifying up to four waiting batches as one** (c6301957) should have saved 5% by arithmetic. It took 8.91 against 8.93 s of CPU time (6 and 5 runs), and peaked at 122 instead of 91 MiB. Neither figure was explained, and it was removed.
- **SHA-512 as loops over arrays** was not vectorized, and about twice as slow as the `sha2` crate. One macro now gives both vector widths from intrinsics.
