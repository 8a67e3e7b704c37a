# The veto for `partial` holders outlasted `lumen recover` (open)

**Found by** the simulator. At 3e1fdd7, `lumen-sim run --kinds=27 1964083` leaves an address `unavailable` for over 180 s after `recover`. All 13 holders answer with the veto `PartialHolders`.

**Attempt.** A peer that still waits names the missing holders in its checks, and a complete holder took them up again although it had accepted their loss.
It ignores holder sets that its closed periods cover (`waiting_witness_does_not_undo_an_accepted_loss`, not run without the change). That has no cost.

**Still open.** With that change and 0491293 reverted, the seed still has a violation. It passes with 0491293, probably only because the timing differs. No test shows the bug.
