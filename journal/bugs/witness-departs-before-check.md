# A claim was forgotten if its witness departed before a check, or had withdrawn

**Found by** a reviewer, a model, in the model check, after it had gained [a new fact](../exception-review.md#allowances-of-the-checker-and-the-model). It was not run on real processes.

**Symptom.** A founder returns from its first image and is `complete`. A member returns with a newer claim, checks the founder, and departs. The founder and new peers
then give `not_found` for a record of the offline holders.

**Cause.** The member's check carried only a lineage, and the founder stored the claim only when its own check of the member had finished. A member that had withdrawn from the range
sent no check there, and a peer with a complete source asks no neighbor outside the range.

**Fix.** A complete holder stores a received lineage at once, as an open claim without holders. A check with any store that has the whole claim replaces it. A witness of missing `partial` holders
sends up to 16 of them, which are stored likewise. A peer sends each claim outside its slice to one complete holder per address, and again when that holder ceases to be complete.

Awaiting the sender itself was rejected: the return of all last holders would then not end the wait. Letting holders ask every new neighbor would cost a round per pair of neighbors.

**Tests.** `claim_outlasts_a_witness_that_departs_before_it_is_checked` in the model, which has lost its allowance for this case. In the rules, `lineage_of_a_departed_witness_vetoes_until_its_last_holders_return` and
`partial_holders_outlast_a_witness_that_departs_before_it_is_checked`. In the simulator, `withdrawn_witness_exposes_a_founder_image_also_after_its_departure`.

**Cost** (arithmetic). One exchange per withdrawn claim and covering holder. Until a store with the whole claim returns, `possible_loss` names no machine.

**Limits.** One check carries 8 lineages and 2 sets of `partial` holders; later checks carry the rest. A witness that departs before its first message leaves no trace.
