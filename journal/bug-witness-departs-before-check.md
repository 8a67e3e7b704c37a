# Open: a claim is forgotten if its witness departs before it is checked

**Found by** a reviewer, a model, in the model check, after it had gained [a new fact](exception-review.md#allowances-of-the-checker-and-the-model). It was not run on real processes.

**Symptom.** A founder returns from its first image and is `complete`. A member returns with a newer claim, checks the founder, and departs. The founder and new peers
then give `not_found` for a record of the offline holders.

**Cause.** The member's check carries only a lineage. `compare_lineage` marks the range, and the founder stores the claim only when its own check of the member has finished.
Meanwhile it confirms absence, and nothing awaits the member once it has departed. That check also fetches the member's records, so it can take long on a slow link.

**Fix.** None was attempted. The holder could store the sender as an awaited holder until it has checked it.

**Test.** `known_issue_claim_is_forgotten_if_its_witness_departs_before_it_is_checked`. In its control, the member stays for that check.
