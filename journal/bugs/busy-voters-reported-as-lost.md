# Voters with a backlog were reported as missing

**Found by** the limits tester, a model.

**Symptom.** In the saturation after a heal, up to 7 of 250 peers reported `possible_loss`, named online voters as missing, and mentioned `lumen recover`.

**Cause.** A probe that timed out proved a lost quorum unless the prober itself was saturated. Only the public peers had a backlog, so the others were not.
The proposer likewise took a late ping or probe for a failed voter, and started changes that added to the load.

**Fix.** A voter without an answer is only late if it has reported a backlog, if any datagram of it has arrived since the request, or if the requester is saturated. Such a voter fails no ping.
It costs a range its quorum only if the view shows none either. A busy peer is not excluded as a successor. A dead voter sends nothing, so it is detected as soon as before, or up to 3 s later if it had just reported a backlog.

**Tests.** `busy_voter_is_not_reported_as_missing`, in which one voter has a backlog and 4 of 9 are dead. Without the fix, a new peer reports `possible_loss` on 6 of 6 seeds. The proposer's pings have no such test.
In the simulator, with 5 of 9 voters limited to 2 to 16 datagrams per second, the false reports fell from 359 to 90 peer-seconds over 19 runs, but rose in 3 of them.
With receive queues instead, they were 23 against 26 over 12 runs. Voters that slow also drop out of the views, and their ranges are then reported.

**Cost.** A peer that can receive but not send reports its missing quorum only once its neighbors have stopped sending to it.
