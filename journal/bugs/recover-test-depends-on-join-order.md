# The test of `recover` depended on the order of joins

**Found by** CI. `survivors_of_an_outage_confirm_no_absence_until_an_operator_runs_recover` got "87.500% of the ring is complete again", and expects 100%.
On a loaded machine it failed 37 of 180 runs, some with `not_found` before `recover`.

**Cause.** The test kills 6 peers, restarts 3, and assumes that every address has lost 3 holders. With a replication of 5, that holds only if each joiner sizes its
slice before it sees the others. In each of 14 instrumented failures, a peer that stayed offline had held less than the ring. There, 2 of 5 holders were missing after
a short outage, which is churn: every saved record has a copy on a survivor. Those ranges were rightly `complete` before `recover`, and the whole ring was afterward.

**Fix.** The test was wrong. Its network has a replication of 6, and it waits until each survivor has stored all 6 as holders of the whole ring. Its faults and assertions are unchanged.
It then passed 96 of 96 runs under the same load.
