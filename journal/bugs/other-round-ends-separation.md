# A round with the wrong peer ended the wait for separated holders

**Found by** the second core tester, a model. Writers saved records in a partition, healed over a slow link and shut down. Reads were `not_found` if there had been a third group, or if a peer had joined the readers during the partition.

**Cause.** A round with any [separated holder](departure-ends-merge.md) stood for all of them. A peer that joined in the partition had no claim that named the writers, so it never lagged, and one check with it ended the others' wait.

**Fix.** A round clears only its own peer, and a range once fewer than 3 machines remain in it. A gossip job visits the returned holders one after another.
A source that suspects a partition passes up to 64 separated holders on in its claim, and a catch-up keeps those that have not returned. A peer also counted itself as separated; it does not.

**Tests.** `round_with_a_third_group_does_not_end_the_wait_for_the_writers` and `peer_that_joins_in_a_partition_inherits_the_separated_holders`.

**Cost** (arithmetic). After a heal, a store needs rounds with all but 2 of the returned machines instead of one. Departures on 3 machines before then can need `lumen recover`.
