# Curve arithmetic in SIMD lanes

Verification was 60% of the CPU time of catch-up on loopback, and point decompression the largest part of it.
curve25519-dalek decompresses one point at a time and cannot build a point from coordinates, so faster decompression
also needs its own multiscalar multiplication.

dalek's build script includes its AVX-512 IFMA code only with a `--cfg` flag or a target feature. A dependent crate can set
neither, and `cargo install --git` ignores the repository's configuration.

## Options

| Option | Result |
|---|---|
| dalek, with the store changes of catch-up-pipeline.md | 1.90 to 2.18 s on Zen 3, or 12 to 14 times Kitsune2; the target is 15 |
| A cache of decompressed author keys | Not built; about 6% by arithmetic, because every `R` still needs decompressing |
| A vendored dalek with another build script | Not built; it would only remove the flag, which is worth 11.9 against 14.6 µs |
| One point per lane, with IFMA (bee6cbc) | Three times faster on Zen 5 |
| The same code, generic over an IFMA and an AVX2 field (b5db250) | Kept |

The first version assumed that the benchmark machine had IFMA, like the development machine. It did not, and nothing changed there.
Many home computers lack it too.

## Measurements

`verify_batch` on 400 B records, half of them from distinct authors; µs per record, best of 200 calls, on a loaded Zen 5.

| Batch size | 64 | 110 | 200 | 1,300 |
|---|---|---|---|---|
| dalek without the flag (AVX2) | 16.3 | 14.8 | 14.4 | 13.4 |
| dalek with the flag (IFMA), in an earlier run | 13.4 | | | 11.9 |
| Four AVX2 lanes | | 14.5 | 11.1 | 7.8 |
| Eight IFMA lanes, with vector transposes (bee6cbc) | 8.0 | 6.1 | 4.8 | 3.7 |
| Eight IFMA lanes, generic | 8.9 | 6.1 | 4.9 | 3.9 |

On the quiet Zen 3, the AVX2 lanes alone cut the CPU time of a catch-up from 12.2-13.4 s to 8.2-9.0 s, and raised the roofline
from 418,000 to 690,000-812,000 records/s. The store then limits the wall time.

The buckets have a fixed cost: with IFMA, 21 records took 22.8 µs each against dalek's 15.3. Sums of under 48 terms (IFMA) or 160 (AVX2)
therefore stay with dalek. For those the flag still matters: one signature takes 31 µs with it and 48 to 53 µs without.

## Why a bug is unlikely to admit a forgery

A failed batch falls back to ed25519-zebra for each record, so a wrong sum costs only time unless it is exactly a point of small order.
Tests compare exact sums with dalek on non-canonical, small-order and invalid encodings, and check field identities at the limb bounds.
The fuzz target `batch_equation` ran 8 minutes per instruction set (92,515 inputs in all) without a finding.

[floating-point-lanes.md](floating-point-lanes.md) has since replaced the AVX2 field.
