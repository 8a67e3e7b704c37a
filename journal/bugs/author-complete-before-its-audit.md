# A returning author was `complete` while voters denied its records

**Found by** the tester of lineages, a model, on real processes. [The first fix](returned-holder-not-spread.md) covered only holders.

**Symptom.** After `lumen recover` had abandoned every replica of a record, its author returned and reported `complete`. Reads gave `not_found` until the author's audit reached that address.

**Cause.** `complete` described only the slice. An author's saves lie all over the ring, and nothing told it that a recovery had happened anywhere.

**Options.**

- Wait for the audit at every start. An audit takes one look-up per slice with a save, so an author of 10,000 records among 40,000 peers would need thousands (arithmetic). Every return would pay for a rare event. Not built.
- Pass the news on in every ballot that any peer receives. It would outrun the recovery's own request, and start an audit at every online peer while the ranges restart. Not built.
- **Chosen:** a recovery already asks every online peer to redeliver, so that request now has the recovery's time. Each ballot has the latest time that its voter knows, and only catch-ups read it.
  The quorum of a returning peer's catch-up overlaps the voters that were online, or their successors, which had a catch-up too.

**Fix.** `recoveries.state` has the latest known time, and the latest after which the peer has delivered its saves. While those differ, a peer with records in unaudited ranges reports at most `partial`.

**The first version was incomplete,** as its tester, a model, showed on real processes. It took the whole slice as delivered, but a returning peer can withdraw most of it before any catch-up. And it audited only saves, not the replicas left there.
Now only complete chunks count, and a range outside them only without replicas. `returning_peer_whose_slice_shrinks_is_complete_only_after_it_has_delivered_its_records` had 116 and 29 of 200 reads denied before.
That tester also showed that a recovery of 0.3.0 had no time. A ledger with a recovery now counts as time 1, which covers the authors whose voters know one; only its script checked that.
By its reading, a second recovery could hide the first from an author that had just returned, so the request also names the previous one. That has no test.

**Limits.** The file is written in the background, because a stalled disk must not block a recovery. The side of a partition that had no recovery learns the time only in catch-ups, so its authors keep the periodic audit's 6 minutes.
An author that returns between the redelivery and the restart can finish its audit at one holder, from which gossip spreads the records (by reading).

**Cost.** Wire version 9, and 1 byte per ballot, or 5 after a recovery. A return without a missed recovery waits for nothing.

**Test.** `returning_author_is_complete_only_after_its_audit_has_delivered_its_records`, which was an expected failure before.
