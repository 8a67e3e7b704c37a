# Full rings never shrank after a merge (partly open)

**Found by** the third core tester, a model.

**Symptom.** Both groups of a partition wrote, and the union exceeded every quota. After the merge, all 16 peers stayed `partial` with nearly the whole ring, and most writes stayed pending.

**Cause.** A range is withdrawn only once it is uploaded to the other ring, whose holders had no room until they had withdrawn too.

**Fix.** A full peer also withdraws a range that 4 complete holders of its own ring keep. Those hold the ring's records and are bound by the same rule, and they can confirm
the handoff without room. Dropping the upload altogether could leave a ring's records at no holder.

**Test.** `full_rings_shrink_and_converge_after_a_merge`. With 6 seeds, all 24 peers converged in 3. In the others, 1, 1 and 5 peers still lacked records after 10 minutes, probably because
[quotas fill unevenly](uneven-quotas-keep-writes-pending.md) (simulation, before the relief rule of that entry).

**Cost.** None.

**After a restart of all.** If all peers restarted at the merge, they filled up while `syncing`. No range became `complete`, so none could be withdrawn or handed off.
A restarted store with little room now catches up in steps from its position, unless 4 other machines are complete everywhere and every record has fitted.
The test is `full_rings_that_restart_at_the_merge_shrink_and_converge`. With 8 steps from the start of the slice, 1 of 6 seeds converged; with 32 from the position, 3.
Keeping the steps during a room shortage made it 5 (simulation). The cost is up to 32 rounds with each holder instead of one (arithmetic).

**Real processes.** The tester's 16 peers converged and saved new writes, with and without the restart.

**Open.** No record is lost in either case (simulation, 24 peers at random positions).

- Without a restart, 4 of 6 seeds leave 1 to 4 peers full and `partial`; the two that were run for 20 minutes stayed so. The test is `known_issue_a_full_peer_does_not_shrink_enough_after_a_merge`.
- With a restart, 1 of 6 seeds leaves 23 peers `syncing`. Each has room to complete about 14% of the ring, which probably gives too few addresses 4 complete holders. Stores without any room
  cannot take a step at all. The test is `known_issue_restarted_peers_with_too_little_room_stay_syncing`.
