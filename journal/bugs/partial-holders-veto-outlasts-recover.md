# The veto for `partial` holders outlasted `lumen recover`

**Found by** the simulator. At 3e1fdd7, `lumen-sim run --kinds=27 1964083` leaves an address `unavailable` for over 180 s after `recover`. All 13 holders answer with the veto `PartialHolders`.

**Attempt.** A peer that still waits names the missing holders in its checks, and a complete holder took them up again although it had accepted their loss.
It ignores holder sets that its closed periods cover (`waiting_witness_does_not_undo_an_accepted_loss`, not run without the change). That has no cost.

With that change and 0491293 reverted, the seed still had a violation.

**Cause.** A trace at 3e1fdd7 shows that no holder of the range was blocked by its missing holders when `recover` ran: they had the obstacle `FailingHolders`, or were still checking. `LossAccepted` applied only to the judgment at that moment.
When the checks ended, the range waited for the same missing holders. A second `recover` completed it.

**Fix.** A pending range remembers the holders that it missed at `recover`, and becomes complete once only those block it. A holder that fails later, returns meanwhile, or is first named by a later check still blocks it.
A restart, a new epoch or damage ends the declaration.

**Tests.** `accepted_loss_applies_once_the_online_holders_are_checked`, and the controls `accepted_loss_does_not_apply_to_a_later_one` and `accepted_loss_does_not_apply_to_holders_that_a_later_check_names`. With the fix applied to 3e1fdd7, the seed passes.
On real processes, `recover` ran while 3 of 5 survivors were paused: all misses stayed `unavailable` before the fix, and none with it (1 run each).

**Cost.** Until such a range is complete, each judgment compares its claims twice.
