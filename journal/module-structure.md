# Names, module cycles and size

## Problem

At 47e6cf01, 119 type names were each defined two to 30 times, as were `State`, `Entry` and `Request`. In `lumen-peer`, 19 of the top-level modules formed one cycle,
although the manual described layers. The source had 123,201 lines, against a limit of 116,650.

## Method

A script resolved each path in the source to the file that defines its item, through every `use` and re-export. A module depends on another if its code names an item of it.
Cycles were sought among the children of each module and that module's own file. The script ignores tests and method calls, so a method in an `impl` block of another file is no dependency.
A `mod.rs` that defines a shared struct and re-exports its children's entry points is thus no cycle, although a tool that counts `pub use` as a dependency would report one.

The same script renamed the types and moved whole items. The histories of simulation seeds 1 to 12, of 2,175 to 8,854 events, were byte-identical before and after.

## Cycles

| Cause | Example | Change |
|---|---|---|
| A lower module took one constant or error type from a higher one | `identity` used `PeerError`, and `voting` used `REQUEST_TIMEOUT` of `services` | The item moved down. Five such items caused the cycle of 19 modules. |
| A parent defined the shared state and also started its children's loops | `writes`, `voting`, `Membership::start`, the API's router | The start moved to a child: `tasks`, `lifecycle`, `router`. |
| A field of the shared state was defined beside the code that uses that state | `PushBuffer`, `HolderCache`, `ImportLog` | The field's type got a file of its own. |

The moves added 330 lines of imports and headers. Moving each shared struct out of its `mod.rs` would also have removed the re-exports, but would have conflicted with every change in progress.

No cycle remains in `lumen`, `lumen-peer` and `lumen-membership`. The other crates still have some. The largest have 28 modules in `lumen-store`, 21 in `lumen-import` and 14 in `lumen-net`.

## Decisions and I/O

Placement, the chunk table, the repair queue, the tally of a write and the forecast of a catch-up are functions of their arguments, as are `lumen-quorum` and `lumen-sync`. The planner of voter changes does no I/O, but reads the clock.
Fan-out, hedged reads and sessions remain async code that decides between its awaits, for the reasons in [crate-interfaces](crate-interfaces.md). `lock_state` of the slice and of the voter still applies pending damage as a side effect, so that no caller can overlook it.

Six structs dereferenced to `Services`, so that `writes.store` looked like a field of the write path. They now name it: `writes.services.store`. That cost 290 lines, and six seeds had identical histories before and after.

## Size

**The limit is missed.** With the other fixes of release 0.3.0, the source has about 124,700 lines. We expected several thousand lines of dead and repeated code, and were wrong.

| Search | Found |
|---|---|
| [Models and benchmarks of settled decisions](crate-interfaces.md#models-and-benchmarks-that-were-removed) | 1,200 lines, of which 400 had to return as tests |
| Every public function marked `#[deprecated]`, so that the compiler lists its callers | 2 without a caller, and 1 with only its own test: 60 lines |
| Runs of 6 equal or same-shaped lines | 7 of 300 pairs were equal to the letter, mostly in tests. The others were mostly lists of constants. |
| Functions with similar sequences of calls | No pair of more than 8 lines that could be one function |
| Public configuration fields that nothing sets | None in the product |

What could still go is in use: `lumen-bench queries`, `lumen-bench import-export` and `lumen-sim scale membership` have 1,000 lines together, and are the only way to repeat figures that miss their targets.
Removing them would not have reached the limit either.
