# Heavy packet loss empties the retry budget

**Open,** and caused by [the retry budget](../admission-by-backlog.md). **Found by** the tester of the network, a model, and repeated by the last tester at 60e6799f.

**Symptom.** At 40% loss in each direction, 12 of 32 misses were `unavailable`, and 1 of 31 writes was pending after 30 s (real processes). At 46f1603d, none of 113 and 67 failed. At 25% nothing fails.

**Cause.** A response earns one token. An exchange needs two packets, so above 29% loss it takes more than one retransmission on average, and the budget runs out although no peer has a backlog.

**Tried.** With 10 tokens per response, the test below has 1 failure in 100 reads instead of 16 (simulation). That is not applied: it also gives ten times the retries in an overload, and no collapse was run with it.
A response should probably earn more only while no overload is recorded.

**Test.** `known_issue_heavy_packet_loss_empties_the_retry_budget`.
