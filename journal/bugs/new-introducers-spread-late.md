# New introducers reached some views late (partly open)

**Found by** a developer, a model, who ran a simulator test on other seeds.

**Symptom.** After half of the public peers died, 4 of 40 seeds needed 11 to 14 s instead of 10 s until every view had a live route to every neighbor.

**Cause.** There are two. In 2 seeds, a peer and each of its links had lost both introducers, so neither side had a working address of the other, and the peer was suspected before its heartbeats timed out. In the other 2, one view lacked one record. Pushes are not acknowledged, so by reading, that view waits for the next heartbeat of a link that has the record, for up to 15 s.

**Fix.** A peer that loses an introducer also sends a heartbeat to its 2 nearest public neighbors on each side. In 60 seeds, no peer was cut off.

**Open.** In 3 of those 60, one view still lacked one record for 11 to 13 s. No promise depends on that, and acknowledging pushes would double their datagrams.

**Test.** `new_introducers_are_announced_although_every_link_has_lost_its_own`, on a seed that failed. Two directed set-ups did not reach that state. Two weakened tests are restored too: `changed_slice_costs_few_datagrams_in_a_new_ring` is back, and has since been [replaced](../cost-of-membership.md#a-test-that-measured-something-else), and the long partition is observed for 30 minutes again.

**Cost.** Up to 4 heartbeats and comparisons per lost introducer.
