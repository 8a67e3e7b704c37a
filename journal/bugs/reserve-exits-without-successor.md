# Two shutdowns and one loss ended a quorum beside 9 online machines

**Found by** the voter tester, a model, with real processes. It was a regression of the [minimum of 6 voters](../voter-minimum.md).

**Symptom.** With replication 6, 2 of an address's 6 holders shut down and a third was killed, 3 to 5 s apart. Up to 22% of the ring had no quorum until one returned.

**Cause.** A stopping voter that stayed a reserve asked for successors only if the others were no quorum. The second one exited at once, and left 4 of 6 for the 10 s before slices grow.

**Fix.** It also waits for successors if the others have no spare vote, and a further machine has the quota.

**Cost.** Such a shutdown takes 10 s and a catch-up, at most 30 s, instead of 1 s. After those 30 s the former state remains until the catch-up ends.

**Test.** `second_shutdown_among_six_holders_leaves_a_spare_vote`.
