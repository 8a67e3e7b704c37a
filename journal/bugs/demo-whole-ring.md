# `demo --peers 16` found no partial slice

**Found by** the operator tester, a model.

**Symptom.** Exit code 1, "no peer has a partial slice", in 5 of 17 runs.

**Cause.** Among 16 peers, all 10 candidates can hold the whole ring. That is a valid placement, and the demo treated it as an error.

**Fix.** The demo prefers the largest partial slice, and otherwise takes a peer with the whole ring. Its checks are the same.

**Test.** `returning_peer_holds_the_whole_ring_only_if_no_candidate_has_a_partial_slice`.

**Cost.** None.
