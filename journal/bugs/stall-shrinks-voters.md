# A passing stall of disks left 4 voters

**Found by** the recovery tester, a model, with real processes.

**Symptom.** 3 of 7 disks stalled. 12 s after they worked again, 2 other machines died, and the range needed `lumen recover`.

**Cause.** Stalled voters without a successor were dropped down to 4. The [minimum of 6](../voter-minimum.md) ended that for the tester's 25 s.
After 30 s, however, such a peer advertised a maximum length of 0, like one that leaves for good, and was no reserve.

**Fix.** It advertises 2, unless an append has failed, and is then a reserve. Neighbors still grow, and a successor still replaces it.
I first used the 1 of a stopping peer, but a single stopping voter stays beside 6 healthy ones, which failed a test.

**Cost.** 2 disks that stay stalled among 6 voters without successors leave no spare vote, as 2 offline machines do. That has no time limit, but those peers list `disk_stalled`.

**Test.** `two_of_seven_machines_can_be_lost_after_three_disks_have_stalled`, which had 4 voters after 90 s without the fix.
