# One peer of another wire version made every miss `unavailable`

**Found by** the review of the transport and the operator tester, both models.

**Symptom.** One laptop that had not been upgraded made misses 503 and backups incomplete at each peer that it contacted. The status did not say which one it was.

**Cause.** Peers of 0.2.0 saved without voters, so a voter that heard another version withheld its votes. That protected only for 30 s after the last packet.

**Fix.** The rule is deleted. A peer of 0.3.0 saves only with a quorum, so it is an unreachable voter like any other. What peers of 0.2.0 save among themselves is absent until they are upgraded and `complete`, like the records of any machine that a recovery has done without.
The problem `incompatible_version` names each peer and its version.

**Test.** `scripts/check-upgrade` leaves one peer on the earlier release, and expects `not_found` through every other.
