# A peer that missed `lumen recover` restores the suspicion (open)

**Found by** the tester of the absence fixes, a model. 5 of 10 machines failed, and one survivor was offline during `lumen recover`. After its return, all misses were `unavailable`. Peers that joined through it kept the suspicion.

**Cause.** A dismissal reaches only online neighbors and is not stored. [Joining peers adopt](bug-downtime-ends-suspicion.md) the outdated suspicion.

**No fix was tried**, for lack of time. Peers would have to store each dismissed machine until it returns, and pass it on in discovery.

**Test.** `known_issue_peer_that_missed_the_dismissal_restores_the_suspicion`.
