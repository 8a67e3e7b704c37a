# A founder's writes under a fast clock kept every later peer `partial`

**Found by** the tester of the core, a model, on real processes. The founder of 2 machines signed writes a day ahead, and restarted with a correct clock. The 6 peers that then joined never became voters.

**Cause.** Its shutdown handed the vote to the other machine. That change of voters raised the durable timestamp bound from its own clock, so its votes included writes that no other peer accepts.

**Fix.** A founder [no longer hands its vote to a single peer](founder-hands-over-sole-vote.md), which ends this schedule. The cause remains for any other change of voters under a fast clock that fewer than 2 other machines correct, such as a recovery of 2 survivors.
Not raising the bound there was considered, and not built: the record of a pending write can be saved through another peer, and a vote that omits it would turn an outage into a wrong answer.

**Test.** `writes_of_a_founder_with_a_fast_clock_keep_no_peer_from_voting`. The rest is `known_issue_writes_of_one_of_two_voters_with_a_fast_clock_keep_no_peer_from_voting`.

**Cost.** None.
