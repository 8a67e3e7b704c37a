# Keeping quorums without `lumen recover`

Four kinds of faults still ended a quorum or a recovery at 47e6cf01. All figures are from the simulator.

## Three voters

Seeds 1000720636, 1000720879 and 1000721355 needed `lumen recover` after the loss of one machine. The guess was that voters changed constantly under packet faults.
A log line with each proposal's peers showed something else: all three ended with 3 voters, one of them dead and another restarted.
Two votes, one of them discounted, are less than half of 3. Four voters survive one loss and any restarts, so no configuration may shrink below 4 for a reason that can pass.

The planner dropped a voter that was leaving, or whose disk had failed, as soon as any other holder was complete. That gained nothing, because `leave` needs 4 other holders anyway.

| Option | Result |
|---|---|
| No discount among 3 voters | Not built: one reverted disk would then hide a record. |
| Leaving voters stay while fewer than 4 would remain | Kept. Alone, it would keep a peer without records from leaving a ring of 4. |
| Drop them only in a ring of fewer than 4 staying peers | Not built: a partition looks like such a ring. |
| The peer without records proposes its own removal | Kept. Only it knows that it needs no successor, so no message changes. |

Two staying holders beside stopping ones still get 3 voters, or they would have no quorum at all. The third must now be online and stopping, and never one that has failed.

## Fast churn

The oldest of 24 peers dies every 4.5 s, 30 times, and a new one joins. The suspect was the 10 s delay for a single failed voter. It stays, with its savings; the traces showed other causes.

| Seed | Cause | Change |
|---|---|---|
| 19, 21 | Only the first two proposers pinged. Both had died, so nobody did until membership noticed that. | For 12 s after a failure, the later voters ping the first two proposers. A voter is exempt if the loss of all earlier ones ends the quorum anyway. |
| 9 | Two proposers failed their probes in lockstep for 20 s. Each waited 1 s for dead voters before it retried with the next epoch, which the other had reserved by then. | A probe whose epoch is taken is repeated as soon as it has a quorum. |

With both, 48 seeds passed, and I took that for the end. The next 48 had 4 failures. A log line for each taken epoch showed that the second change had only made the duel faster:

| Seed | Cause | Change |
|---|---|---|
| 51, 54, 57, 96 | Two or three proposers retried with the same epoch, so each was second at some voter, every time. | The retry draws one of 16 epochs. The greater one succeeds. |
| 57 | The pings ended after 12 s, while the failed voter was still named for 10 s more. The next deaths went unnoticed. | They last while it is named, for up to 32 s. |

Seeds that lost a quorum; each pair of changes was measured only together:

| One death in | Before | First pair | Both pairs |
|---|---|---|---|
| 4.5 s | 3 of 24 | 4 of 96 | 1 of 96 |
| 3.5 s | 10 of 24 | 6 of 24 | 4 of 24 |

All 5 remaining failures are at the fifth death, 14 or 18 s after the first. In seed 51, before the second pair, membership took 12.8 s to suspect the first. Only faster heartbeats would help, which every idle peer pays for.


The [cost in faults](cost-of-voter-changes.md) has hardly changed. This is that entry's command, one run per build, and the later build has other changes too:

| Datagrams per peer and second: all; membership, with the pings; voting | 47e6cf01 | Both pairs |
|---|---|---|
| 5% die | 8.8; 2.8; 0.27 | 9.0; 3.2; 0.26 |
| Partition | 21.5; 8.2; 2.6 | 21.5; 8.1; 2.6 |
| Heal | 14.5; 3.3; 1.7 | 15.4; 3.6; 1.7 |

Not changed: in seed 1000720532, with a partition and 10% packet loss, missed pings shrank configurations from 9 voters to 4 or 5 and back, every few seconds. No quorum was lost by that.

## Clean shutdowns of all holders

If at most one holder of an address stayed, the others left at once, because no configuration among the holders had a quorum without them.

| Option | Result |
|---|---|
| The last holder becomes the sole voter | Not built: it tolerates no reverted disk, and does nothing where no holder stays. |
| Placement ignores every stopping peer | Not built: each restart of a few peers would move records. |
| Only a stopping voter whose quorum cannot be restored advertises a maximum slice length of 0, and waits | Kept. The neighbors already replace such a holder, as for a failed disk. |

Among 40 peers with replication 5, the 9 to 13 holders of one address stopped at once, 8 seeds per row:

| Holders that stay | Seeds with a range without a quorum | Longest shutdown |
|---|---|---|
| 0 | 0 | 2.5 to 9.1 s |
| 1 | 0 | 2.0 to 7.2 s |
| 2 | 0 | 0.9 to 6.3 s |

Those stores had 60 records. The wait still ends after 30 s, so a slow catch-up of the new holders leaves the range without a quorum until the others return. A ring in which fewer than 4 peers stay does not wait.

## A faulty disk in a recovery

A recovery asks every online peer, so one stalled disk anywhere failed it for the whole ring, and the operator may not own that machine.

| Option | Result |
|---|---|
| Skip a peer that does not answer for 60 s | Not built: the path may be at fault, and that peer may have the only copy. |
| A stalled disk is advertised like a failed one | Not built: on overloaded machines, many would be at once, and their neighbors would grow. |
| Ask the peer whose request has failed, and go on without it after 45 s if it reports a faulty disk | Built as 8547410c, and reverted. The fault tester, a model, stalled an author's disk among 56 real peers: the recovery succeeded, and 108 of its 300 saved records were `not_found` until the stall ended. Naming the machine would only be a warning. |

So the recovery still fails, and its error names the machine and the remedy. Stopping that peer is the operator's declaration that its records are gone.
One fix remains. A step noticed a stall only during a write of records, so an idle holder's stall hung the recovery for over 600 s. Each step now probes its disk every 30 s.

The tester also killed the only holders between their growth and the redelivery. The recovery blamed a healthy author; it now starts over.
