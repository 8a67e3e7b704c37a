# Peers that returned into a long partition did not suspect it

**Found by** the second core tester, a model. In a partition of 7 and 4 machines, 2 of the 4 were offline for 70 minutes. After they had returned and the other 2 had shut down,
records that the 7 had saved were `not_found`, and an empty export exited with 0.

**Cause.** Only the peers that saw a loss suspected a partition, and an hour of downtime ended a stored suspicion.

**Fix.** The view that a peer receives in discovery carries the sender's suspicion, if half of its machines are missing and no merge has followed. The peer counts those machines as lost, unless they are online or outside its known range.
That also covers new peers, and those that were offline when the partition began. After under 10 minutes of downtime, a peer relies on its own contacts file instead, so that a dismissal survives a restart. If no witness is online, the range has had an outage and awaits its last holders.

Keeping a stored suspicion through any downtime was rejected. A laptop that loses its link before it sleeps misses all its neighbors, and would veto every miss when it returns after months of churn.

**Test.** `suspicion_of_the_smaller_side_outlasts_the_peers_that_saw_the_loss`.

**Cost.** About 13 bytes per missing machine in a view (arithmetic). If half of the machines are gone for good, the suspicion lasts until `lumen recover`, however many peers are replaced. A 0.2.0 peer neither sends nor takes over a suspicion.
