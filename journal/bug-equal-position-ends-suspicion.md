# A peer at the position of a lost one ends the suspicion (open)

**Found by** the second core tester, a model, with keys chosen to collide. In a partition of 4 and 3 machines, a reader at a lost machine's position restarted, and saved records became `not_found`.

**Cause.** A suspicion stores positions instead of peer IDs, and an equal position counts as the lost peer with [a new machine ID](bug-changed-machine-id-missing.md).

**No fix was tried**, for lack of time. It needs peer IDs in the suspicion, and so in the contacts file.

**Test.** `known_issue_peer_at_the_position_of_a_lost_one_counts_as_its_return`.
