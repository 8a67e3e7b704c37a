# A suspend that stops the monotonic clock

On Linux, a machine's suspend stops the monotonic clock while the wall clock jumps forward. The simulator and the fault runner
model a suspend as SIGSTOP, in which both keep running. After one such fault in the list of recent arrivals (commit 9d86530),
the other uses of `Instant` in lumen-peer that a right answer or a copy depends on were audited.

All simulated peers share tokio's clock, so one peer's cannot be stopped. The tests in `tests/simulation/suspend.rs` step every
wall clock forward instead, which is what the resumed machine observes. The other peers then start an epoch too. No real
machine was suspended.

## The fault

A client write waits up to 10 s for an unexplained jump of the wall clock to count as a suspend. A second jump restarted the
jump's timeout, but not the write's. So if a machine resumed without a network, got a write and was suspended again within
10 s, the write used the network time from before the first suspend. In the test, the record was dated 86,390 s before its
submission. The same time sets the admission limit for a client's own timestamp.

A further jump now keeps a running timeout. Extending the write's wait was rejected, because a clock that keeps jumping would
block writes indefinitely.

## Verdicts

A wall clock jump of 20 s starts an epoch at the next call of `get_neighborhood`, and `lock_state` then resets every chunk
to `syncing`. The verdicts come from reading the code unless they name a test.

| Use | Verdict |
|---|---|
| Cached holder lists | Safe. An epoch clears the cache, and `not_found`, listings and handoff use fresh look-ups. |
| Absence votes | Safe. The reader needs one epoch throughout, and a holder needs a chunk that became complete in its current epoch. Tested: a resumed peer with stale connections is `syncing` at once, reads a record saved meanwhile, and has it when complete. |
| Partition suspicion | Safe. A stopped clock only prolongs it, and discovery subtracts the downtime in network time. |
| Announcement expiry at a holder | Safe. A prolonged announcement gives `unavailable`, and the holder verifies it. |
| Announcement renewal | Unchanged. It can come up to 60 s after a resume, against 1 s after SIGSTOP. Until then holders answer as while the sender was off. The reset of the chunks starts a handoff pass, which repeats every 21 s. |
| Handoff confirmations | Safe. They have no age limit under any clock; a deletion depends only on whether the slice grew. |
| Withdrawal | Safe. An epoch empties the view and restarts the divergence period. A stopped clock only prolongs the reach delay. |
| Recovery votes | Safe. Evidence belongs to one epoch, and a version from before the reset promotes nothing. A suspend adds nothing to the 2-minute and 24-hour timeouts. |
| Store dates and holder observations | Safe. They use network time, only complete chunks are dated, and an epoch postpones observations by 5 minutes. |
| Catch-up cutoffs | Safe. A round from before the reset promotes nothing, and a reset during the transfer moves the arrival cutoff. |
| Acknowledgements | Safe. They count only in the epoch of their attempt, and a replica reads its slice after storing. |
| Recheck and audit | Safe. An epoch makes deferred records due and restarts the audit. Their periods use network time, and a lag only widens the recheck. |
| Network time and timestamp admission | Fixed and tested, as above. |
| Admission control | Safe. Old congestion measurements can only delay or refuse a write. |

A suspend under 20 s starts no epoch and lengthens each monotonic bound by its duration. The 5-minute bound on the age of a
reconciliation passes 10 minutes only after at least 16 such suspends without a successful round, or fewer if clocks
differ by minutes. That case is not tested.
