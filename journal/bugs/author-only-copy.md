# An online author's only copy stayed `not_found`

**Found by** simulation campaigns, a review of the journal, and the core tester, a model.

**Symptom.** Readers ask only holders. If all copies but the author's were lost, reads were `not_found` for 10 to 30 s after the author's start, for over
10 minutes after an import of 250,000 records, and without end if the save was old or the author never reconnected.

**Cause.** The [audit](../author-audit.md) ran only after a reconnection, started late, covered one day and 4,096 older saves, and paused 4 s per 768 IDs.

**Fix.** One audit task covers every save. It starts a second after a reconnection, repeats every 4 minutes, runs 3 to 8 jobs at once, and pauses only after a failure.
The queue can delay a range by 1.5 intervals, so an interval of 400 s would use up the 10 minutes. The checkpoint and the second task, which gave recent saves priority, are deleted.
Eight full probes exceed their timeout at 10 kB/s, so the number grows only while jobs are fast. That gained less than expected: 298 s instead of 346 s for 34,000 saves
with about 25 missing ones (simulated, one seed). The likely reason is that a job that finds a loss offers all its IDs to 4 holders.
The load controller still limits the rate of its rounds.

A range that completes without a complete source, after a long outage or `lumen recover`, vetoes misses for 2 minutes, in which returning authors audit it
(`range_that_resumes_after_a_long_outage_awaits_authors_that_are_no_holders`). Misses and exports wait that long, unless all neighbors are holders. A veto of a whole audit
interval would break the promise that `unavailable` ends within 3 minutes.

That left the time until the next audit. The argument that it has no fix was [rejected](../exception-review.md).

**Tests.** `online_author_restores_old_saves_behind_thousands_of_later_ones`, `returning_author_delivers_its_only_copies_within_seconds`, which 28b93c8 had deleted,
and `audit_visits_every_address_of_any_ring_every_nine_minutes`. The simulator's checker requires convergence whenever the author's copy is online.

**Cost** (arithmetic). 20 B per save and audit. The mean author of 50,000 saves sends 1 MB every 4 minutes, which is 4 kB/s or 360 MB a day, and each holder receives as much
and verifies 200 records per second. Among 40,000 peers, an audit has up to 1,500 look-ups. An uplink of 1 Mbit/s carries the IDs of 1.5 million saves in 4 minutes;
with more, the audit runs without a pause. An audit right after a heal uploaded to holders that were about to withdraw (1,235 of 3,215 surplus records, simulated), so it asks the nearest holders first (359).

## Readers ask all peers of a small ring

**Fix.** If the view is the whole ring, with at most 128 neighbors, a read that the holders have proven absent asks every other peer. That needs no new message.
A listing step asks those peers for the IDs of their saves, and compares one that names an unknown ID like a holder. No author vetoes anything, so a return makes no miss `unavailable`.

Rejected on paper: to compare each peer like a holder at once. An author has a small subset, so the reader would upload 16 B per record to each of up to 52 peers. Only 0.2.0 peers are compared that way.

**Tests.** `only_copy_at_the_author_is_read_and_listed_before_an_audit` and `listing_transfers_no_ids_of_an_author_unless_one_is_missing` fail without the fix.
`returning_or_crashed_author_leaves_misses_not_found` guards the availability.

**Cost.** A miss takes one more round trip, and 2 s while a crashed peer is still listed. Among 64 peers it sends 63 requests instead of 12.
An incremental listing among 16 peers took 96 kB instead of 71 kB (simulated); that overhead grows with the square of the peers.
Authors also send 16 B per record of an incremental listing, and read their saves for a filter. A full listing sends digests instead, for its 8 most frequent authors.
A peer that begins no response within 2 s counts as unreachable, also if it is only slow.

**Attempt, not kept.** The reader repeated its request until the peer answered, membership removed it, or 7.5 s had passed. An acknowledged request without an answer made the read `unavailable`.
In the simulator, reads and listings then found the copy of an author that was suspended for 3 or 6 s. A miss took up to 7.5 s after a crash, and a longer silence still gave `not_found`.
It was finished too late for a run on real processes.

## Larger rings (open)

`known_issue_only_copy_at_the_author_is_absent_in_a_ring_beyond_one_view` shows it. A fix exists, but none whose cost is independent of the ring's size.

Let run A have no record with some ID. For each online peer p, let run B(p) differ only in that p has saved that record, and that its other copies have gone in a way that the exception takes for churn.
Until p's next audit, every peer but p has the same state in A and B(p), and the ID does not name p. The bound on `unavailable` forces `not_found` in A. A reader that gives it without a chain of messages from p gives it in B(p) too.
So every miss must hear from every online peer, or from a statement of that peer which is still true. These designs follow from that. They were rejected by arithmetic, and not built:

| Design | Among 40,000 peers |
|---|---|
| Each miss asks all peers | 40,000 requests per miss, and each peer serves every miss of the network. The design allows no load that grows with the network. |
| A returning author announces the ring until its audit ends | At 20% churn per hour and 30 s per audit, about 67 announcers apply everywhere, and a reader follows at most 64. Announcing needs the same look-ups as the audit, and does nothing for an author that stayed online. |
| Each author keeps a standing entry at each holder | 40,000 entries per holder. They must identify the saves, or each miss asks all of them. |
