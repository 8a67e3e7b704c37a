# A peer dropped a recovery that it had accepted

**Found by** reading, and then by the tester of lineages, a model, on real processes. A peer was killed between a recovery's proposal and its install. It restarted with the abandoned voters, and denied all records that the recovered ones had saved.

**Cause.** Any lineage with a quorum made an unfinished recovery dormant after 20 s, although it could be installed elsewhere.

**Fix.** The timer is gone. An unfinished recovery is dormant only under a later one that names it. Beside a lineage with a quorum, it needs a quorum of its own proposals, and the next proposer finishes it.

**Test.** In the model, `abandoned_voters_return_to_a_peer_that_has_missed_the_install` and `voters_return_during_a_recovery_that_then_needs_no_operator`.

**Cost.** If a recovery fails, its proposed voters vanish, and the old ones return, the range needs another `lumen recover`.
