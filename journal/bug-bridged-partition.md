# Shutdowns beyond a bridged partition hid saved records

**Found by** the core tester, a model. Two groups of 5 could not reach each other, and an 11th peer reached both. One group saved records and shut down. The other answered `not_found`.

**Cause.** Refutations and departures passed the bridge, so no partition was suspected and the shutdowns looked like churn. Failed gossip made a store lag only after 5 minutes.

**Fix.** A peer pings each fellow holder that has refuted a suspicion. If one does not answer although it was alive a moment ago, the peer pings all fellow holders, and the silent ones become
[separated holders](bug-departure-ends-merge.md). Gossip tries those first. If they go offline before a round, the range lags and awaits them.

Counting every suspected holder was rejected: each side also hears the suspicions of its own members, and a round with one of those would stand for the other side.
Counting every failed gossip round was rejected because 3 ordinary crashes would then need `lumen recover`.

**What remains.** Detection takes two failed heartbeats and two pings, about 20 to 30 s (arithmetic). Until its first request fails, a reader has received the same messages as in a run
without the partition and without the writes, so no peer can tell the two apart. Deciding at that first failure would take every lost packet before a shutdown for a partition.
A saturated peer sends no such pings, and relies on the 5 minutes. A restart forgets the separated holders until the next refutation.

**Test.** `shutdowns_beyond_a_bridged_partition_are_churn_only_after_the_heal`.

**Cost** (arithmetic). One ping from each fellow holder per refuted suspicion. In a bridged partition, each peer pings its fellow holders about every 20 s.
