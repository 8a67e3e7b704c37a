# A short pause keeps failed peers online for 3 minutes (open)

**Found by** the network tester, a model, with real processes in network namespaces.

**Symptom.** One of 14 peers was paused for 16 s during requests, and 3 others were killed meanwhile. It removed them after 170 s. Until then its misses were `unavailable` and its listings uncovered. Three variants took 106 to 181 s. Without the pause, or without a request, it took 28 s. It is a regression: an earlier build took 30 s.

**Cause** (from the source). Responses that wait in the socket buffer count as round trips, so the queuing delay briefly equals the pause. `Member::update_suspicion_timeout` keeps that maximum although every later response is fast: 10 + 8 × (3 + 15) = 154 s. `Link::max_queuing_delay` keeps it too, with a factor of 16.

**Proposed fix** (not tried). Discard round-trip samples that span a pause of the own process, or let the maximum decay.

**Test.** `known_issue_queuing_delay_of_a_pause_keeps_a_failed_peer_online`, a unit test of `lumen-membership`. It sets the queuing delay directly, so a fix that discards samples needs another test. Pauses of 8 and 16 s during reads did not reproduce the bug in the simulator.
