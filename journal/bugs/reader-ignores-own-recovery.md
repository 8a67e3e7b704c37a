# A reader ignored its own ledger

**Found by** reading, and then by the tester of lineages, a model, on real processes. The peer that had run a recovery started as a partition healed. For 2 s, up to 104 reads of records of its own side were 404.

**Cause.** The own history was only a hint, so the first holder's stamp decided which lineages counted. A peer that had withdrawn kept nothing of a recovery at all.

**Fix.** `Tally::from_ledger` adds to H each active lineage that a stamp lacks, for reads, writes and probes. A withdrawal keeps the name of the latest recovery, which is required where a stamp has a lineage that it replaced.

**Test.** The model judges each read by what its peer has known: `competing_lineages_keep_their_own_records`, `foreign_ledgers_replace_no_known_lineage` and `abandoned_voters_return_to_a_reader_that_has_withdrawn`.

**Cost.** A peer that returns with a replaced lineage answers `unavailable` until its own probe has made that dormant. No further message with one lineage.
