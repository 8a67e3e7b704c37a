# Over a long round trip, a peer used its own wrong clock

**Found by** the network tester, a model.

**Symptom.** At a round trip of 2.1 s, a peer whose clock was an hour fast accepted a record dated 30 minutes ahead. One that was an hour slow refused true timestamps, and was `complete` with 0 of 100 records.

**Cause.** Samples that took over 2 s were dropped as imprecise, although their error is a second against a limit of 5 minutes. Clock pings had a fixed timeout of 1 s.

**Fix.** Every response is a sample. If a slow one is consistent with the machine's previous sample or the own clock, that more precise value stands. The timeout of a ping is three times
the shortest sampled round trip, and at least 1 s. A fixed 4 s would have delayed writes on fast links whenever a pinged peer was dead.

**Test.** `peer_with_a_wrong_clock_has_network_time_over_a_long_round_trip`.

**Cost.** None below a round trip of 333 ms. A peer without any sample waits up to 4 s for its first pings, not 1 s.
