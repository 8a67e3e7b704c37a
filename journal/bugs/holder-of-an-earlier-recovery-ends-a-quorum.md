# A holder of an earlier recovery ends the quorum of a later one (open)

**Found by** the tester of the operator's tools, a model, on real processes. [The design](../replaced-lineages.md) had admitted it, but the manual had not.

**Symptom.** A range has had a recovery, loses all holders, and is recovered again. One former holder returns, and the range has no quorum until a third `lumen recover`. No answer is wrong.

**Cause.** A recovery that finds no history names only the lineages that name none, which keeps the relation free of cycles. The first recovery is not among those.

**Considered, not built.** The runner could name the recoveries that it knows from other ranges, but each runner draws its own lineage, so most stay unknown.
A time in each lineage would let it name all earlier ones. That needs a new ledger format, and a proof that names by time and explicit names form no cycle under wrong clocks.

**Test.** `known_issue_holder_of_an_earlier_recovery_ends_the_quorum_of_one_without_a_history`.
