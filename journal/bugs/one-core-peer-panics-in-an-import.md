# An import from the web page ended a peer with one core

**Found by** the tester of writes and reads, a model, by reading and then on real processes. No release had it.

**Symptom.** With `--cores 1` or one processor, `POST /v1/withdrawals` and an import of an upload made the peer panic and exit, in 4 of 4 requests.

**Cause.** 8b4c13fd gave such a peer Tokio's single-threaded scheduler, [to save system calls](../datagram-path.md). Both endpoints run the import's code inside the peer, and its `block_in_place` panics there. No test ran them on one core.

**Fix.** Every peer has the multi-threaded scheduler again. Moving the imports to a runtime of their own would have kept a second path that only machines with one core take.

**Cost.** At most the 4 to 8% of CPU time that this change and the job pool had saved together.

**Test.** `peer_with_one_core_serves_a_withdrawal`.
