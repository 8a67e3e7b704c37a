# A Python listing with a large cursor failed through a slow tunnel

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** With 300,000 known IDs and an uplink of 512 kbit/s, the listing raised `request_timeout`.

**Cause.** Eight bodies of known IDs share the uplink, and the API gives each 60 s.

**Fix.** After that error, the walk sends a quarter as many IDs per request, for a shorter range. The API's limit stays, because it is documented.

**Test.** `test_smaller_requests_cover_the_ring_after_a_request_timeout`.

**Cost.** Each reduction first loses one timeout.
