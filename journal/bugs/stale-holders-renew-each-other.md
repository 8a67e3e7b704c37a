# Stale holders renewed each other

**Found by** a reviewer, a model, by reading. It was not run on real processes.

**Cause.** Any round with a complete holder permitted 5 more minutes of confirming absence. Holders that reached only each other never became `Unreconciled`.

**Fix.** No round counts in a range while gossip has failed with its holders on 3 machines. Each gossip job then starts with one of those, and one success ends the state.
Inheriting the responder's age was rejected: nothing would ever renew it, short of periodic checks with all holders.

**Test.** `gossip_renews_nothing_while_it_fails_with_a_write_quorum`.

**Cost.** One failing round per gossip job while that lasts. Gossip chooses at random, so finding 3 failures takes a few jobs.
