# Records stayed `not_found` although their holder or author was back

**Found by** the testers of quorums, of the operator's tools and of lineages, all models, on real processes. After `lumen recover`, a holder or an author returned and was `complete`. Up to all 200 of its records were denied for 5 to 31 s.

**Cause.** A catch-up only downloads, so only gossip gave the records to the new voters. An audit ended at 4 holders, which is no quorum of 9.

**Fix.** The ledger marks a range when it learns of a recovery that it has not accepted, and the whole ring when it is new beside a store with records. A catch-up spreads a marked range to a quorum before it reports `complete`. Where a range has had a recovery, an audit needs a majority of the voters, and so does a handoff that had to send a record. A returning quorum starts an audit.

**Test.** `holder_that_returns_after_a_recovery_spreads_its_records_before_it_is_complete` and `author_that_returns_after_a_recovery_gives_its_records_to_a_quorum`.
`handoff_in_a_recovered_range_deletes_no_replica_before_a_quorum_has_it` finds 4 copies among 9 voters without its fix.
So does `audit_in_a_recovered_range_ends_only_once_a_quorum_has_the_saves`. The test of the returning author passes without that rule: in a variant with larger payloads, its slice had grown over the records, which a catch-up spreads.
`author_audits_its_saves_when_its_slice_has_a_quorum_again` writes its saves into the author's store. Its first version ran a recovery on the author, and the records were never denied.

**Cost.** One more round per voter in such a catch-up, which stays `partial` where full voters refuse a record. In recovered ranges, the audit at each start asks at least 5 holders instead of 1 (arithmetic). An author's `complete` has [its own entry](author-complete-before-its-audit.md).
