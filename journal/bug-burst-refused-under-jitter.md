# An idle author refused a small burst of writes under jitter

**Found by** the regression seed 303086, after a change of timing in gossip.

**Symptom.** 16 clients each wrote one record through an idle peer at the same moment, under 285 ms of jitter. 9 of the writes failed at once.

**Cause.** Under a delay, an author sheds load once 3 requests wait for a token. Requests that arrive together are all waiting, although none has waited yet.
An idle author's measured rate of saves is the minimum, so it then admitted about 6. The seed does not log the error; the test refused 10 of 16 in that situation.

**Fix.** Unless the author is already shedding, a queue counts only once it has existed for 100 ms.

**Test.** `jitter_refuses_no_write_of_a_small_burst`.

**Cost.** An overload is shed 100 ms later.

**Still open.** A peer that moves from a fast link to a round trip of 1.1 s takes that for congestion, and refuses batches as `overloaded` (simulated), for about
25 minutes (arithmetic) or until a restart: `known_issue_move_to_a_link_with_a_long_round_trip_counts_as_congestion`. A peer that starts on such a link refused none.
No fix was tried, because a baseline that follows faster would also hide a long overload.
