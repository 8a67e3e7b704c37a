# Clean shutdowns at the same moment counted as a partition

**Found by** the network tester, a model. 24 of 30 peers got SIGTERM at once and exited with 0. The other 6 suspected a partition, and misses stayed `unavailable`.

**Cause.** A peer told only its few links of its departure, and relied on them to forward it. They were shutting down too.

**Fix.** It sends the signed departure to every online neighbor. Staying up to forward others' departures was rejected: it delays every shutdown, and one link that exits sooner still breaks the chain.

**Test.** `simultaneous_shutdowns_are_no_partition`.

**Cost** (arithmetic). One notification per neighbor at a shutdown, within the same limit of 1 s. Notifications are not retransmitted, but each remaining peer forwards what it receives.
