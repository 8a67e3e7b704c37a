# The veto for `partial` holders outlasted `lumen recover` (open)

**Found by** the simulator. At 3e1fdd7, `lumen-sim run --kinds=27 1964083` leaves an address `unavailable` for over 180 s after `recover`. All 13 holders answer with the veto `PartialHolders`.

**Suspected cause** (from reading). `recover` ends the wait only at the peer that runs it. A peer that still waits names the missing holders in its checks, and
`store_missing_holders` adds them at each complete holder again. `PartialHistory::add_holder_sets` drops a holder set that a closed period covers, but not an `observed_set`.

**No fix was tried.** The seed passes on later commits, probably only because their timing differs. It stays among the regression seeds; no test shows the bug.
