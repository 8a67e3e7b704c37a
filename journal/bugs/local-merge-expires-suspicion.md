# A merge inside the smaller side let its suspicion expire

**Found by** the third core tester, a model.

**Symptom.** The smaller side of a partition split for a minute and merged again. An hour later, records of the larger side were `not_found`.

**Cause.** Any merge after a loss counted as the heal, after which the machines that are still missing pass for churn within an hour.

**Fix.** A peer asks a member of the merged ring for its suspicion. The merge counts only if that member has none that lasts.

**Test.** `suspicion_of_the_smaller_side_expires_only_after_a_merge_with_the_larger`.

**Cost.** One more request a minute during a suspicion. If both rings still miss half of their machines after a heal, or the other runs 0.2.0, the suspicion lasts until those return or `lumen recover`.
