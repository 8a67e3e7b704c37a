# Open: holders whose fsyncs fail block a neighbor's `leave`

**Found by** a developer, a model, when a simulation test failed. The test's record was moved; [its reviewer](test-change-review-4.md), another model, isolated the case. It was not run on real processes.

**Symptom.** Of 29 other peers, 8 to 12 hold an address of the leaving peer, and the fsyncs of all but 3 of them fail. After 20 minutes, `leave` still keeps its slice, although at least 20 peers
are healthy. That happened with 6 of 6 seeds, and with none of their controls. No record is lost.

**Cause.** The failing holders are `syncing`, which placement counts as a holder, so no healthy peer grows over the address, and only 3 can confirm the record.

**Fix.** None was attempted. A peer with a failed disk could advertise a maximum slice length of 0. The same bug later blocked an unrelated second record in
`leave_waits_for_the_fourth_copy_of_an_own_record_of_any_age`, so that set-up is `known_issue_failing_holders_of_a_saved_record_block_a_departure`, and the test has no second record.

**Test.** `known_issue_holders_with_failing_disks_block_a_departure`.
