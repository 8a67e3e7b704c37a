# The status does not name another peer's veto (open)

**Found by** the tester of the read fixes, a model. Misses were `unavailable` because of an announcement, and the reader listed no problem. The same holds for a holder's suspicion of a partition.

**Cause.** The status is derived only from the peer's own state.

**No fix was tried**, for lack of time. `Event::ProofFailed` already carries the tally, which names the vetoing holders and the silent announcers.

**Test.** `known_issue_veto_for_an_offline_announcer_is_not_in_the_status`.
