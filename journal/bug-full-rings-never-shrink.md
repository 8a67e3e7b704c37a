# Full rings never shrank after a merge (partly open)

**Found by** the third core tester, a model.

**Symptom.** Both groups of a partition wrote, and the union exceeded every quota. After the merge, all 16 peers stayed `partial` with nearly the whole ring, and most writes stayed pending.

**Cause.** A range is withdrawn only once it is uploaded to the other ring, whose holders had no room until they had withdrawn too.

**Fix.** A full peer also withdraws a range that 4 complete holders of its own ring keep. Those hold the ring's records and are bound by the same rule, and they can confirm
the handoff without room. Dropping the upload altogether could leave a ring's records at no holder.

**Test.** `full_rings_shrink_and_converge_after_a_merge`. With 6 seeds, all 24 peers converged in 3. In the others, 1, 1 and 5 peers still lacked records after 10 minutes, probably because
[quotas fill unevenly](bug-uneven-quotas-keep-writes-pending.md) (simulation, before the relief rule of that entry).

**Cost.** None.

**Open.** If all peers restart at the merge, they fill up while `syncing`. No range becomes `complete`, so none can be withdrawn or handed off, and writes stay pending until quotas
are raised. No record is lost. No fix was built: catch-up would have to spend its room on the nearest addresses first, and finish their checks before it fetches others.
The test is `known_issue_full_rings_that_restart_at_the_merge_do_not_shrink`.
