# Heavy packet loss emptied the retry budget

Caused by [the retry budget](../admission-by-backlog.md). **Found by** the tester of the network, a model, and repeated by the last tester at 60e6799f.

**Symptom.** At 40% loss in each direction, 12 of 32 misses were `unavailable`, and 1 of 31 writes was pending after 30 s (real processes). At 25% nothing failed.

**Cause.** A response earned one token. An exchange needs two packets, so above 29% loss it takes more than one retransmission on average, and the budget ran out although no peer had a backlog.
The backoff and the rule for silent peers also took 4 unanswered transmissions for a failure, which at that loss happens to every sixth exchange.

**Fix.** A retransmission that an idle peer answers is evidence of loss, which an overload does not give. It earns 3 tokens, and raises the mean number of transmissions per response.
That mean, up to 4, divides the retransmission delay, and multiplies the transmissions that count as one failure. Neither applies in an overload. A retransmission within the last round trip is no evidence, or a long path would count as lossy.

| Simulation: 10 peers, 40% loss, 100 misses per seed | Failed misses | Mean time of a miss |
|---|--:|--:|
| Before | 200 of 1,200 | 2.3 s |
| 4 tokens per repaired loss | 32 of 1,200 | 1.5 s |
| Also a slower growth of the backoff; 2 and 8 tokens gave equal results | 2 and, on a later commit, 4 of 1,200 | 1.3 s |
| Also a shorter delay | 1 of 2,400 | 0.85 s |

More tokens alone left failures. A proposer excludes a voter that misses one ping of 2 s or one probe of 1 s, and then pings the others, so configurations kept shrinking to 4 voters.
The shorter delay puts more transmissions into every such timeout. The last failure was not traced.

**Cost.** On a lossy link, a dead peer gets up to 4 times the retransmissions, within the budget.

**Tests.** `heavy_packet_loss_does_not_empty_the_retry_budget` and `repaired_losses_earn_retries_except_in_an_overload`.

**Open,** by reading and without a test. A background retry needs over 50 of the 100 tokens, so it starves for as long as foreground retries keep fewer.
