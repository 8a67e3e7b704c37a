# Writes stay pending although the network has room (open)

**Found by** a model, in the runs of [the full network](../full-network.md).

**Symptom.** After a burst of 30 MB into 20 quotas of 10 MB, a member's write can stay pending while other peers have room.

**Cause.** A slice is contiguous and starts at its peer's position. Behind a sparse part of the ring, the 4 nearest machines fill, and no further one can reach
their addresses, so they cannot withdraw any.

**Tried.** [A better density estimate, and an end that shrinks without the start](slice-exceeds-quota.md). With the first, one run of real processes
still had 19 of 20 members save a write within 1 s in the tenth minute; that miss was not traced. The second was tested only in the simulator.
A full fix needs slices that can lie away from their peer's position, which changes how holders are found. It was not built.

This is also why `members_save_writes_after_one_author_has_filled_the_network` depends on timing. It failed on 2 of 16 seeds. In both, a holder of the pending
write had a slice of three quarters of the ring that it could not withdraw, and the members' writes had used up its headroom.

**Second attempt**, by the store fixer, a model. Two causes were fixed (simulation):

- The end of a full peer's slice lacked a fourth other holder, while a nearer peer had room but stopped at its maximum length. Such a peer exceeds that length by up to a quarter,
  and counts for the withdrawal. `handoff_frees_space_when_every_holder_is_full_and_lacks_a_record` fails on seed 1 without that.
- Bulk appends could take 64 KiB of the headroom, a quarter of it at a quota of 1 MB. They take at most one record's bytes. The test above fails on seed 1 without that.

It then passed 16 of 16 seeds. A sparse part of the ring whose nearer peers are all full still has no further holder.

**Test.** `test_writes_are_saved_while_the_network_has_room`, expected to fail.
