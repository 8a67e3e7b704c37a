# One volunteer with a small quota made `lumen recover` fail

**Found by** the operator tester and the core tester, both models, on real processes of 69876ded.

**Symptom.** Four servers had every record and room, but 20 to 53% of the ring stayed without a quorum, however often the command was repeated. Where no survivor held a range, it blamed the healthy author, and advised stopping it.

**Cause.** The nearest peer runs a recovery, and any holder votes in it, unless it is full. A peer whose slice exceeds its quota is never full, because it keeps its headroom, and it cannot shorten its slice without a quorum.

**Fix.** Such a peer is no voter of a recovery. It runs one only if no other can, and so does a peer whose quota does not let it grow through the range. Both are still collected from.

**Cost.** None.

**Tests.** `recovery_does_without_holders_whose_slices_exceed_their_quotas` and `recovery_passes_over_the_nearest_peer_if_its_quota_is_too_small`.
