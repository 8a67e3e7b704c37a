# Peers that joined in a partition did not suspect it

**Found by** the [reviewer of the exception](../exception-review.md), a model. On real processes, 4 of 12 machines were cut off and saved records. 4 peers joined the other side, and its 8 first members shut down. All records were `not_found`, and an empty export exited with 0.

**Cause.** A view [carried a suspicion](downtime-ends-suspicion.md) only if half of the machines were missing. A joiner also dropped the machines outside its own known range, and knew no loss from just before its join.

**Fix.** A view carries every suspicion, whole and with its remaining lifetime, and the losses of the last 5 minutes. With a new lifetime, successive joiners would keep a suspicion alive without end.

**Tests.** `joined_peers_suspect_the_loss_of_a_third_until_an_hour_after_it` and `peer_that_joins_between_two_losses_counts_both`.

**Cost.** After a mass failure, joiners veto misses for as long as the witnesses do. About 18 B per recent loss in a view (arithmetic). A view from a 0.2.0 peer carries neither.
