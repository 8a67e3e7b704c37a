# An export from a manifest fails slowly without a quorum

**Found by** the client tester, a model, on real processes and a loaded machine: 85 s for 2,000 IDs after 16 of 18 peers were killed.

**Cause.** The export reads each lacking ID, 64 at a time, also in a range that the listing has reported as uncovered.

**Fix.** Such an ID is unavailable without a read. The listing has asked the same holders and nearest peers, and returns their unconfirmed copies. An uncovered single address is still read, because it may only have too many retractions for a listing.

**Cost.** A copy at a peer that answers a read but not a scan is now missing, with exit code 4. On real processes, 20,000 IDs took 69 s instead of 149 s, and the plain export 71 s: one run each, under varying load.

**Test.** `id_in_an_uncovered_range_is_unavailable_without_a_read`.
