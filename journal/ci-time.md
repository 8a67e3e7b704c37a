# The time of CI

CI took 37 minutes on 32 cores, against a goal of 20. `cargo test` runs one test binary at a time, and one seed of 25 simulated hours took 20 minutes on one core while the others were idle.

| Option | Result |
|---|---|
| Shorten that seed | Not allowed: it is a regression test. |
| Speed up its hottest function | There is none. The allocator had about 12%, and no other symbol 5%. |
| A release build of the simulator | 79 s instead of 104 s for seed 5 (one run each, on a busy machine) |
| Optimization level 3 without incremental builds, in CI only; mimalloc in the simulation tests | Chosen. The debug assertions stay. |
| [No probes for a range whose voters are offline](rehearsal-with-voters.md#the-traffic-of-a-partition) | Made for the product. With the previous row, the seed takes 340 s; their shares were not separated. |
| cargo-nextest, with the simulations at the lowest priority beside the tests of real processes, and the lints beside both | Chosen. Virtual time does not suffer from waiting for a core. |

A run from a nearly empty build directory then took 16 minutes, beside other jobs. The longest chain is now the build, the process tests and the browser tests, of which the last take 5 minutes.
