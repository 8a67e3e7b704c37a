# Interfaces for simulation

## Problem

The same peer code must run on real threads and sockets, and in a simulator that kills, suspends and replays it.

## Options

| Option | For | Against |
|---|---|---|
| The whole peer as an I/O-free state machine | Trivially deterministic | Hedged requests, pipelines and timeouts become hand-written state machines |
| Async code on a patched runtime | No interface needed | iroh watches real interfaces, so it cannot run there |
| Async code on tokio's paused clock, with injected transport, disk, wall clock, RNG and executor | Ordinary async code | Determinism depends on conventions |

We chose the third, and kept the first style for reconciliation alone, where the logic is pure and is useful as a
library. These were judged on paper; only the third was built.

- Every task goes through `Executor`, because the simulator must know which peer owns a task in order to kill or
  suspend it.
- `tokio::select!` and `watch` draw from the runtime's RNG. Seeding it needs `--cfg tokio_unstable`, which is set for
  the workspace; the product builds without it.
- The store is synchronous and has no thread or clock. Its crash tests need no runtime.
- The index holds only fsynced records. Fingerprints, acknowledgements and handoff confirmations then all speak of
  durable data without further checks.
- Batch verification derives its coefficients from a hash of the batch's IDs, so it needs no RNG.
- The small-order check compares the key's y coordinate with the 7 possible encodings, which avoids decompressing the
  point a second time.

## Models and benchmarks that were removed

Their decisions are settled, and the journal has their results. Commit 47e6cf01 has their code.

| Command | Lines | Decision |
|---|--:|---|
| `lumen-sim scale routing` | 353 | [Iterative look-ups](routing.md) |
| `lumen-sim scale rejoin` | 267 | [Which contacts a peer stores](rejoining.md) |
| `lumen-sim scale slices` | 315 | [The hysteresis of slices](slice-hysteresis.md) |
| `lumen-bench codec` | 70 | [The batch codec](batch-columns.md) |
| `lumen-bench pair` | 170 | None: `lumen-bench catch-up --records N --unshaped` measures the same. |

Two of the models also had three tests. Their removal was an oversight, which a review found: they are back as test modules of 400 lines, without the commands.
The models were the only reason for which placement, the routing table and the list of public contacts were public.
