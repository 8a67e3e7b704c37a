# `lumen recover` overlooked a lineage that only some holders knew

**Found by** the tester of the lineage fixes, a model, on real processes, before their release. One holder of a mistaken recovery had rejoined the ring, and its other voter was off. `lumen recover` said that every range had a quorum, and all peers then turned `partial`.

**Cause.** Its probes ended at the first quorum, before a stamp showed the other lineage.

**Fix.** They first read the stamps of all online holders, and need every lineage there that is not replaced.

**Test.** `one_recovery_ends_the_block_by_a_mistaken_one_whose_voter_is_gone`.

**Cost.** One more request per holder in each probe of the coverage and of a recovery, and up to 1 s more beside a dead holder.
