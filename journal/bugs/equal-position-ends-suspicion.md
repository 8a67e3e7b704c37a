# A peer at the position of a lost one ended the suspicion

**Found by** the second core tester, a model, with keys chosen to collide. In a partition of 4 and 3 machines, a reader at a lost machine's position restarted, and saved records became `not_found`.

**Cause.** A suspicion stores positions instead of peer IDs, and an equal position counted as the lost peer with [a new machine ID](changed-machine-id-missing.md).

**Fix.** If the contacts have several peer IDs at a position, the machine must match too. The contacts are stored already, so no format changes.

**Test.** `peer_at_the_position_of_a_lost_one_does_not_count_as_its_return`.

**Not covered.** A peer that is in no contact list yet, and first joins at exactly a missing peer's position: 1 in 4 billion per pair (arithmetic).
