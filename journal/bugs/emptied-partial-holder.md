# A `partial` holder without its store counted as returned

**Found by** the second core tester, a model. Records were saved on `partial` holders. One returned without any file of its store, and reads were `not_found`.

**Cause.** The loss of a store set `stored_through` to "never complete", which also describes an intact `partial` holder.

**Fix.** A lost store with a history of `partial` holders counts as damaged.

**Test.** `partial_holder_with_a_lost_store_does_not_count_as_a_replica`.

**Cost.** Such a range waits for another holder, or for `lumen recover`.
