# A short pause keeps failed peers online for 3 minutes

**Found by** the network tester, a model, with real processes in network namespaces.

**Symptom.** One of 14 peers was paused for 16 s during requests, and 3 others were killed meanwhile. It removed them after 170 s. Until then its misses were `unavailable` and its listings uncovered. Three variants took 106 to 181 s. Without the pause, or without a request, it took 28 s. It is a regression: an earlier build took 30 s.

**Cause** (from the source). Responses that wait in the socket buffer count as round trips, so the queuing delay briefly equals the pause. `Member::update_suspicion_timeout` keeps that maximum although every later response is fast: 10 + 8 × (3 + 15) = 154 s. `Link::max_queuing_delay` keeps it too, with a factor of 16.

**Fix.** The exchanges note every second that the process runs. A gap of over 2 s is a pause, and a round trip that spans it is no sample.
A decaying maximum was rejected: in a real overload, a few fast responses do not show that the other hops have recovered (`suspicion_timeout_follows_the_peak_of_an_overload`).

**Test.** `responses_that_span_an_own_pause_indicate_no_saturation` replaces the expected failure in `lumen-membership`, which set the queuing delay directly.
The fix is not confirmed on real processes: in 5 variants on loopback without added latency, the build without it also removed the failed peers within 11 s.

**Cost.** One timer per second. By the source, 3 other peers that resume together can still give such samples, and a pause of 2 s can extend the removal to 42 s.
