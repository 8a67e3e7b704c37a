# An export on an offline peer ran for 13 minutes

**Found by** the operator and clients testers, models.

**Cause.** Each of 1,024 ranges waited 8 s for the peer's neighborhood, and a range that takes so long did not let the next one grow.

**Fix.** Listings wait for an unknown neighborhood once per epoch. The duration of an uncovered range does not limit the growth.

**Test.** `offline_peer_waits_for_its_neighborhood_once`. On real processes, the export ends with exit 4 after 18 s, or after 52 s if all other peers freeze at its start.

**Cost.** After that first wait, a listing through a peer that is still joining is uncovered at once.
