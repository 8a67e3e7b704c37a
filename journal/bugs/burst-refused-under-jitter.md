# An idle author refused a small burst of writes under jitter

**Found by** the regression seed 303086, after a change of timing in gossip.

**Symptom.** 16 clients each wrote one record through an idle peer at the same moment, under 285 ms of jitter. 9 of the writes failed at once.

**Cause.** Under a delay, an author sheds load once 3 requests wait for a token. Requests that arrive together are all waiting, although none has waited yet.
An idle author's measured rate of saves is the minimum, so it then admitted about 6. The seed does not log the error; the test refused 10 of 16 in that situation.

**Fix.** Unless the author is already shedding, a queue counts only once it has existed for 100 ms.

**Test.** `jitter_refuses_no_write_of_a_small_burst`.

**Cost.** An overload is shed 100 ms later.
