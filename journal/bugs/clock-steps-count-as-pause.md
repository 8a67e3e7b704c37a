# Three clocks that were set forward started an epoch at other peers

**Found by** the tester of the absence fixes, a model. 3 of 12 peers restarted an hour ahead, and peers with right clocks returned to `syncing`.

**Cause.** The [pause detector](paused-clocks.md) decided by the first 3 samples of a vote. Those are biased: a machine whose clock was set publishes a new record, and is therefore sampled first.

**Fix.** Three equal steps count as a pause only after a round of pings to randomly chosen machines has ended, or at the vote's timeout. Three unchanged clocks still end the vote at once.
Requiring a majority of the sampled machines was rejected: after a long pause, most of them may be offline.

With fewer than 3 other reachable clocks that are unchanged, the steps still count as a pause. The samples then equal those of a pause that this machine shared with up to 2 others, and an epoch is the safe reading.

**Test.** `first_three_steps_are_a_pause_only_if_the_random_sample_does_not_outvote_them`.

**Cost** (arithmetic). A real pause is recognized up to one ping timeout later, usually 1 s.
