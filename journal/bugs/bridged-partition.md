# Shutdowns beyond a bridged partition hid saved records

**Found by** the core tester, a model. Two groups of 5 could not reach each other, and an 11th peer reached both. One group saved records and shut down. The other answered `not_found`.

**Cause.** Refutations and departures passed the bridge, so no partition was suspected and the shutdowns looked like churn. Failed gossip made a store lag only after 5 minutes.

**Fix.** A peer pings each fellow holder that has refuted a suspicion. If one does not answer although it was alive a moment ago, the peer pings all fellow holders, and the silent ones become
[separated holders](departure-ends-merge.md). Gossip tries those first. If they go offline before a round, the range lags and awaits them.

Counting every suspected holder was rejected: each side also hears the suspicions of its own members, and a round with one of those would stand for the other side.
Counting every failed gossip round was rejected because 3 ordinary crashes would then need `lumen recover`.

**The first 30 s.** Detection takes two failed heartbeats and two pings, about 20 to 30 s (arithmetic). This file once argued that no peer can notice the partition earlier. The departing peer can:
if it has acknowledged a write in the last 5 minutes, it pings its fellow holders, and its departure names the silent ones. Each of those counts it as a separated holder, and pings the others. A crashed holder reads no such record, so a crash before shutdowns stays churn.

The first attempt still gave `not_found`: a neighbor grew and caught up 0.4 s after the departures, apparently from a holder that they had not reached yet. Such a departure therefore keeps its peer in the view, as suspected, for 10 s.
Rejected on paper: to omit the announcement, or to count one that arrives only indirectly as a crash. Both miss a group of 3 holders, and turn shutdowns beside one silent peer into a suspected partition.

**Saturation and late writes.** A saturated peer sent no such pings, and a saturated receiver ignored the departure. Now the pings are always sent, for up to 8 s, and the receiver counts the departed holder without a ping of its own.
A partition that began after the pings hid a write that was acknowledged meanwhile, so a peer acknowledges none once its shutdown has begun. Both were known from the source, and gave `not_found` in the simulator:
`saturated_shutdowns_beyond_a_bridged_partition_hide_no_save` and `bridged_partition_during_the_shutdowns_hides_no_save`. On real processes, 8 of 20 writes were saved beyond the partition during the shutdowns, and none with the fix (1 run each). Saturation was not run there.
The cost: a saturated shutdown takes up to 8 s longer, and with round trips of over 8 s, shutdowns on 3 machines can give `possible_loss` until they return.

**What remains.** If saturation delays the refutations of 3 holders beyond 10 s, the other side removes them as failed before their departures arrive, and takes 3 crashes for churn
(`known_issue_three_saturated_holders_are_removed_before_their_departures_arrive`). The departures came 20 s after the removal there, so using them would leave wrong answers in between. That was not tried. Holders that crash announce nothing, and count as lost machines.
A saturated peer pings no refuting holder, and relies on the 5 minutes. A restart forgets the separated holders until the next refutation.

**Test.** `shutdowns_beyond_a_bridged_partition_are_churn_only_after_the_heal`, `shutdowns_at_the_start_of_a_bridged_partition_hide_no_save`, and the control `shutdowns_after_writes_and_a_crash_are_no_partition`.

**Cost** (arithmetic). One ping from each fellow holder per refuted suspicion. In a bridged partition, each peer pings its fellow holders about every 20 s.
A shutdown after writes takes one more round trip, or 4 s if a holder is silent. The peer then stays listed for 10 s.
