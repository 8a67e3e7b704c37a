# `leave` of a peer without records left 5 voters, 2 of them offline

**Found by** the voter tester, a model, with real processes. It was a regression of the [minimum of 6 voters](../voter-minimum.md).

**Symptom.** 2 of 6 machines shut down, an empty one left, and one of the others restarted within 3 s. No range had a quorum.

**Cause.** `choose_voters` counted the leaving voter toward the 6 and added 2 reserves. The planner then removed that voter.

**Fix.** A leaving voter does not count toward the 6, so no reserves are added. That has no further cost, because they were dropped seconds later anyway.

**Test.** `leaving_voter_does_not_complete_the_six_voters`.
