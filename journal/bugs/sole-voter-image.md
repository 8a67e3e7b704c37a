# One old image of a sole voter was a quorum

**Found by** the testers of quorums, of the operator's tools and of lineages, all models, on real processes. A backup from a time with 2 members denied saved records. In a partition it forked its lineage, so that both sides saved.

**Cause.** Two voters were always reduced to one, and a sole voter had no restart discount. Only the founder's image draws a new lineage.

**Fix.** Only the founder's first configuration has no discount, and only it stays alone beside a second machine. Every other epoch is at least 2. The migration gives epoch 0 to a recovery's sole voter of epoch 1.

**Test.** `two_survivors_both_vote_and_may_restart`, `only_a_founder_stays_a_sole_voter`; in the model, `the_sole_voter_of_a_recovery_returns_on_an_old_image` and the random schedules, which now revert sole voters.

**Cost.** A sole voter that is not the founder needs `lumen recover` after each restart, also after the upgrade: its disk cannot be told from an image of it. Two voters are both needed for a miss. Neither could save a write.
