# `lumen recover` ended while a range had one voter

**Found by** a developer, a model: a change of the start's timing failed `recovery_starts_over_if_its_only_holders_die_before_the_redelivery` (simulation).

**Symptom.** The command succeeded, and one machine was killed right afterward. A recovered range had no quorum again.

**Cause.** A recovery names only the remaining holders, here one. The others took about 7 s to catch up and be named, and nothing waited for that. The test had passed because the killed peer happened to be no voter.

**Fix.** The last step waits until each part has 4 voters, or one per machine with room.

**Cost.** A few seconds per recovery, and 20 s where the slices cannot grow that fast. After those it succeeds with fewer voters.

**Test.** The one above, which failed without the wait.

## After a mass loss

**Found by** the recovery tester, a model, with real processes.

**Symptom.** 13 adjacent peers of 20 were killed. The command exited with 0 and 1 or 2 voters, and the next loss ended the quorum of 16 to 34% of the ring.

**Cause.** The 20 s were no longer than the delays of growth: 20 s after a restored quorum, and 45 s after a mass loss. Both exist because the missing holders may be beyond a partition.

**Fix.** An operator's recovery declares them lost, and every online peer gets its time. For 5 minutes after that, neither delay applies to a range with fewer than 4 holders.
The growing peer holds no history of that range, so it cannot count the voters. The command's 20 s restart while a peer is `syncing`, up to 2 minutes.

**Cost.** A partition or heal within those 5 minutes can copy records in vain. A neighbor that stays `syncing` can lengthen a recovery with too few voters by 100 s.

**Test.** `one_machine_can_be_lost_right_after_the_recovery_from_a_mass_loss`, which had 1 voter without the fix.
