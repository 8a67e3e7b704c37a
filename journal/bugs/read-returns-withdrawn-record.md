# A read returned a record after its withdrawal was saved

**Found by** the fault tests of release 0.3.0, with failing holders. The tester of corrections, a model, then showed it without a fault: on 16 to 30 idle peers, a third to over half of the reads right after `lumen withdraw` returned the record. `export --from-manifest` wrote such records with exit code 0.

**Cause.** A read ended at the first copy of a `complete` holder. That state covers only what was saved before the holder started, and holders outside the quorum get a retraction by a delayed push.

**Fix.** A hit asks a quorum for the record's retractions. [The design](../confirmed-reads.md) has the options and the cost. A `withdrawn` answer could also omit a second retraction that the common voter of two quorums had only in its unmatched form. The same request now fetches it.

**Tests.** `retractions::confirmation` in the simulator, `record_without_a_quorum_is_unconfirmed_in_each_answer_and_file` on real processes, and one test each for the Python client and the page.
The checker had never counted a returned record as wrong. It now does for every confirmed read, and for a listing outside its uncovered ranges.
