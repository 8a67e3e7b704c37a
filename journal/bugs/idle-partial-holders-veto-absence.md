# Partial holders that saved nothing veto every miss (open)

**Found by** the tester of the completeness fixes, a model, on real processes. Release 0.2.0 stays available here.

Four of 10 peers run for 15 seconds during an outage, without a write. The other 6 later become `complete`. When one of the 4 returns, every miss is
`unavailable`, also at a `complete` reader that lists no problem.

**Cause.** `record_partial_holders` records a holder set whether or not a write was acknowledged, and `Veto::PartialHolders` overrides all other holders
while 3 machines of that set are missing.

**Attempts.** No fix was built. Recording the set only after a write was rejected by reading: the other 3 may have saved records after this peer stopped,
and those would be `not_found`. In run A, they stop idle. In run B, an author joins them after this peer has stopped, and saves a record; then all stop.
No store that is online later ran during that difference, so all states are equal. B forbids `not_found`, so A cannot give it. The complete holders learn of the set, and list `possible_loss`.

**Test.** `known_issue_partial_holders_without_writes_veto_absence`, in `tests/rules/lost_evidence/known_issues.rs`. The state machine has no event for a
write, so `partial_holder_awaits_the_others_that_acknowledged_writes_with_it` requires the veto for the same events. A fix must add that event to the latter.
