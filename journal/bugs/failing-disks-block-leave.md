# Holders whose fsyncs failed blocked a neighbor's `leave`

**Found by** a developer, a model, when a simulation test failed. The test's record was moved; [its reviewer](../test-change-review-4.md), another model, isolated the case. It was not run on real processes.

**Symptom.** Of 29 other peers, 8 to 12 hold an address of the leaving peer, and the fsyncs of all but 3 of them fail. After 20 minutes, `leave` still keeps its slice, although at least 20 peers
are healthy. That happened with 6 of 6 seeds, and with none of their controls. No record is lost.

**Cause.** The failing holders are `syncing`, which placement counts as a holder, so no healthy peer grows over the address, and only 3 can confirm the record.

**Fix.** A peer with a failed disk advertises a maximum slice length of 0, which placement counts as no holder. It keeps its slice, because it cannot store a withdrawal,
and readers still need its replicas. The length returns with the first successful commit.

**Tests.** `holders_with_failing_disks_are_replaced_for_a_departure` and `failing_holders_of_a_saved_record_do_not_block_a_departure`.

Two tests had relied on the bug to keep a record at 3 copies. In `leave_waits_for_the_fourth_copy_of_an_own_record_of_any_age`, the disks of the possible substitutes now fail too,
and are the ones that recover. In `replica_outside_the_slice_is_deleted_only_after_four_machines_confirm_it` they fail too, and a quota keeps the source from growing.
A version that only counted the copies at the deletion was too weak: it passed with 3 required confirmations.

**Cost.** A substitute fetches the range, and keeps it for a day even if the disk recovers. The usual grace periods apply, so that follows at once only below 4 working holders.

**Second cause.** `failing_holders_of_a_saved_record_do_not_block_a_departure` still failed with 5 of 40 seeds, with substitutes that stayed `partial`. A failing holder that lacks no record finishes its own catch-up.
It then advertised `partial`, but claimed in checks to be complete. The initiator discards such a claim, so 3 of these holders blocked every catch-up.

**Second fix.** While its disk has failed, a peer sends its stored claim, as after a restart. `checks_with_three_failing_holders_count` fails without that. The 40 seeds were not run again.
Among 8 real peers of which 3 had failing fsyncs, a restarted peer became `complete` and a `leave` succeeded; neither did at 0f20243. A further `leave`, with 3 working holders left, still exited with 4.
