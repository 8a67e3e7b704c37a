# `lumen recover` ended while a range had one voter

**Found by** a developer, a model: a change of the start's timing failed `recovery_starts_over_if_its_only_holders_die_before_the_redelivery` (simulation).

**Symptom.** The command succeeded, and one machine was killed right afterward. A recovered range had no quorum again.

**Cause.** A recovery names only the remaining holders, here one. The others took about 7 s to catch up and be named, and nothing waited for that. The test had passed because the killed peer happened to be no voter.

**Fix.** The last step waits until each part has 4 voters, or one per machine with room.

**Cost.** A few seconds per recovery, and 20 s where the slices cannot grow that fast. After those it succeeds with fewer voters.

**Test.** The one above, which failed without the wait.
