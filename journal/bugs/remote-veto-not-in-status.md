# The status did not name another peer's veto

**Found by** the tester of the read fixes, a model. Misses were `unavailable` because of an announcement, and the reader listed no problem. The same holds for a holder's suspicion of a partition.

**Cause.** The status was derived only from the peer's own state.

**Fix.** The reader keeps the cause of its latest failed proof, and lists it as `reads_unavailable` with the peer and the remedy. A later answer for that address ends the problem, and so do 90 s without a failure.
A cause in the own view has its own problem, and is not repeated.

**Tests.** `veto_for_an_offline_announcer_is_in_the_status_of_the_reader` and `problem_names_the_holder_that_suspects_a_partition`.

**Cost.** The problem can outlast its cause by 90 s. A peer that has not read lists nothing.
