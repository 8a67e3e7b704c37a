# Abandoned voters replaced the recovered ones

**Found by** the testers of the operator's tools and of lineages, both models, on real processes. After `lumen recover`, the repaired machines started while the new voters were off. A survivor became `complete`, denied 100 of 100 saved records, and exported without them with exit code 0. The voters of an earlier recovery or an upgrade did the same.

**Cause.** `may_supersede` was symmetric: of two lineages, whichever answered a probe made the other dormant.

**Fix.** A recovery stores the IDs of the lineages that it replaces, and only those can become dormant. See [replaced-lineages](../replaced-lineages.md).

**Test.** `abandoned_voters_do_not_replace_the_recovered_ones`; in the model, `abandoned_voters_return_while_their_successors_are_offline`, `the_voters_of_an_earlier_recovery_return` and the random schedules.

**Cost.** If the voters of a mistaken recovery vanish after the others have learned of it, the range needs another `lumen recover`. A history has about 10 B more per replaced lineage. `voters.state` has version 2.
