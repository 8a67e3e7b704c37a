# A peer that missed `lumen recover` or a `leave` restored the suspicion

**Found by** the tester of the absence fixes, a model. 5 of 10 machines failed, and one survivor was offline during `lumen recover`. After its return, all misses were `unavailable`. Peers that joined through it kept the suspicion.
The third operator tester, a model, showed the same for 4 machines that ran `lumen leave` while a peer was offline or beyond a partition.

**Cause.** A dismissal or a departure reached only online neighbors, and was not stored.

**Fix.** A peer lists the dismissed machines and those that have left, until one returns, fails again or leaves its known range. A view carries that list, and a peer with a suspicion asks 3 neighbors for it every minute.
An outdated entry could end the suspicion of a later partition. So the stored list counts only after at most 10 minutes of downtime, and not for a machine that the sender of the view misses. A `leave` counts only for that peer's position.

Plain shutdowns beyond a partition stay missing after the heal, on purpose: those machines may have the only copies.

**Tests.** `peer_that_was_offline_learns_the_dismissal`, `machines_that_depart_beyond_a_partition_stay_missing_unless_they_leave`, `returning_peer_learns_of_leaves_after_a_restart_of_all_others`,
and the control `dismissal_does_not_apply_to_a_later_loss_of_the_same_machines`.

**Cost** (arithmetic). 16 B per listed machine in a view and in `contacts.state`, for at most 256 machines.

**Risk.** If dismissed machines return and are cut off again within one peer's downtime of under 10 minutes, and the sender of its view has not seen them, that peer passed the old dismissal on. [Return counts](outdated-recover.md) fix that.

**Leaves before a partition.** The operator tester also found a suspicion that outlasted a heal after leaves in the healthy ring. With this fix, misses were answered within 45 s of the heal in 3 of 3 runs on real processes.
Why those machines counted as missing was not traced. Plain shutdowns in place of the leaves were not tried.
