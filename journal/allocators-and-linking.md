# Allocators and link-time optimization

## Problem

Allocation and copying were 13 to 14% of a peer's samples at 46f1603d, and the profile was otherwise flat. A faster allocator or better code generation would gain everywhere for one line.

## Method

Separate runs differ by more than these gains on a machine that also compiles. So all variants ran in **one ring**: 240 real peers on one core, assigned in turn.
The figures are the mean CPU time of the peers behind a firewall, in periods of 30 s. Their standard error is 1.5% when idle, and 3 to 4% at the design's load. The allocators were preloaded.

| Variant | Idle, ms/s | Under load, two periods | Anonymous memory |
|---|---|---|---|
| glibc with one arena (kept) | 1.19 | 1.90; 1.82 | 3.1 MB |
| mimalloc 2.0 | 1.19 | 1.93; 1.91 | 9.5 MB |
| jemalloc with one arena | 1.23 | 1.99; 2.09 | 5.1 MB |
| glibc with 256 entries per thread cache | 1.22 | 1.92; 1.87 | 5.9 MB |
| glibc without fast bins | 1.20 | 1.91; 1.92 | 3.2 MB |

| Build, in a second ring | Idle, ms/s | Under load, two periods |
|---|---|---|
| Thin LTO (kept) | 1.24 | 2.06; 1.73 |
| Fat LTO, one code generation unit | 1.14 | 1.89; 1.58 |
| The same, optimized for size | 1.16 | 2.01; 1.71 |
| No LTO, incremental, 64 units | 1.64 | 2.78; 2.25 |

## Decision

**No allocator gains anything.** I had expected 5 to 10%. With hundreds of processes per core, the time in `malloc` is probably cache misses on the memory that it returns, and any allocator has those.

Fat LTO saves 8%. Its build took 11 minutes on 3 cores, much of it in one thread, and the README's first command is a release build. So it is not the default.
The release archives could use it, but they would then differ from every binary that is tested and measured. Profile-guided optimization was not tried: its profile would have to be regenerated after each change.

The last row matters for measurements: a quick build is a third slower, so only builds of one profile compare.
