# Clean shutdowns used up the fault tolerance

**Found by** the quorum tester and the operator tester, both models, on real processes.

**Symptom.** 4 machines of 2 peers stopped in turn and 3 returned: no range had a quorum. With 2 servers and 6 laptops, 4 returning laptops did not restore it.

**Cause.** The planner cut the result of `choose_voters` to 2 staying voters and a stopping one, and 3 restarted voters must all return. Otherwise it shrank to 4, which survive only one loss and need particular machines.

**Fix.** `choose_voters` alone sets the size: at least 4, and [6 where it can](../voter-minimum.md). A proposal whose successors do not answer keeps present voters instead. The checker no longer permits a recovery after the loss of 2 of 8 holders.

**Tests.** `voters/fault_tolerance.rs`, `no_shutdowns_or_failures_shrink_the_voters_below_their_minimum`, `test_ring_restarts_without_one_machine_after_clean_shutdowns` and `test_writes_are_saved_after_laptops_shut_down_and_most_return`.

**Cost.** 3 machines of a larger network have no quorum by themselves. A shutdown waits for successors if fewer than 4 holders stay, instead of fewer than 2.
