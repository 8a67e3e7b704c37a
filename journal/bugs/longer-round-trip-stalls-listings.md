# An export took minutes after the round trip rose

**Found by** the operator tester, a model, with real processes in network namespaces.

**Symptom.** After a rise from 20 to 500 ms, an export of 5,000 records took 285 s.

**Cause.** The rise counts as a queuing delay. Listings have the lowest target, so each step waited 10 s for its token.

**Fix.** While no step runs, listings get a token per delay, and at most one per second. That rate builds no queue.

**Test.** `listing_takes_a_step_per_second_under_a_short_delay`.

**Cost** (arithmetic). Under a real overload, a listing takes up to 10 times as many steps. Repair and handoff rounds stay at a tenth of their rate until the baseline has risen.
