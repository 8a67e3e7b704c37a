# A round with the wrong peer ends the wait for separated holders (open)

**Found by** the second core tester, a model. Writers saved records in a partition, healed over a slow link and shut down. Reads were `not_found` if there had been a third group, or if a peer had joined the readers during the partition.

**Cause.** A round with any [separated holder](bug-departure-ends-merge.md) stands for all of them. A peer that joined in the partition has no claim that names the writers, so it never lags, and one check with it ends the others' wait.

**No fix was tried**, for lack of time. A round should clear only its own peer, and a range once fewer than 3 machines remain in it. Gossip must then visit the returned holders in quick succession,
and the rule `departure_after_a_round_is_churn` needs 3 rounds. A joining peer must inherit the separated holders of its sources.

**Test.** `known_issue_round_with_a_third_group_ends_the_wait_for_the_writers`. The variant with a joining peer has none.
