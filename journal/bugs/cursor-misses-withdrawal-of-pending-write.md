# A cursor reported the withdrawal of a pending write late (partly open)

**Found by** the core tester, a model, in 1 of 114 cursor exports under faults.

**Cause.** The record was pending on 2 machines when a run exported it. A third machine saved its retraction, in the unmatched form, at a quorum without the record.
The next run met only that form. A cursor has no authors, so it cannot tell that from a retraction by another key.

**Fix.** If a quorum has neither the known target of an unmatched retraction nor a matched one, the step asks all possible replicas.

**Cost.** One scan of the address per holder, and 4 s beside a silent one, in every run until a proof appears.

**Open.** Without a reachable copy, the withdrawal is reported late, and never if all copies are lost. Three ways were considered, and none was built:

| Way | Obstacle |
|---|---|
| Report the unmatched retraction | Any key could remove a pending record from a researcher's copy for good. |
| Report the address as uncovered | The cursor would exit with 4 for ever once the copies are lost. |
| Store a hash of each record's author and timestamp in the cursor | It is exact, but needs a new cursor format, also in the Python client. |

**Tests.** `known_record_that_only_one_holder_has_is_withdrawn_by_an_unmatched_retraction`, and `known_issue_withdrawal_of_a_known_record_without_a_reachable_copy_is_not_listed`.
