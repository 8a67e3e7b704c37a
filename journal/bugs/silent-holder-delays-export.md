# A silent or stalled holder delayed exports

**Found by** the history tester, a model: with 1 of 20 peers suspended, 18 of 19 exports were delayed, by up to 10 s. An earlier fault test had seen an export take over 2 minutes to fail beside stalled reads.

**Causes.**

1. A step asked another holder only after 1.7 s, which allows for a long scan.
2. That wait starts again when other steps receive bytes, because its response may be queued behind theirs. So each step that left the dead holder renewed the wait of the others.
3. Every step that needed a stalled disk waited for its own timeouts. A canceled scan also released its permit while its job still held a disk thread.

**Fixes.** A step without a response probes its holder and the next one with a request that needs no disk. If the next answers and the first does not within twice that time, the step asks the next too. Both probes cross the reader's link, so a slow link causes no hedge.
Once one step has overtaken a holder, all steps that wait for it move on. A holder refuses scans that need its disk while all of its scan jobs have been running for 20 s.

| Slowest listing | Before | After | Without the fault |
|---|---|---|---|
| Suspended holder, real processes, one run each | 10.0 s | 1.1 s | 0.4 s; 1.1 s |
| Suspended holder, simulation | 8.0 s | 1.2 s | 1.1 s |
| One holder with stalled reads, simulation | 8.0 s | 4.3 s | 1.1 s |
| Quorums that need stalled disks, until the failure, simulation | 760 s | 62 s | |

**Tests.** `silent_holder_delays_concurrent_listings_by_a_few_round_trips`, `holder_with_stalled_reads_delays_concurrent_listings_by_two_hedge_delays`, `steps_that_need_a_stalled_disk_do_not_each_wait_for_it`, and `test_silent_holder_does_not_delay_exports` on real processes.

**Cost.** Two small exchanges for a step whose holder is silent for two round trips and 150 ms. On a machine with up to 3 cores, one read that never returns ends that holder's scans.

## Related delays

- **Fixed:** a listing took 50 s to fail after its peer had lost the network, because each generation of steps waited for its own timeouts. The steps now share one: 16 s without a quorum and without a received byte.
  With a timeout per step, it still took 24 s. An outage of 16 s thus leaves the rest of a running export uncovered, and not only its running steps. `listing_fails_within_20_seconds_after_the_loss_of_the_network`
- **Open:** a reader that has not measured its link does not overtake a holder that sends 4 kB/s. `known_issue_holder_just_above_the_minimum_rate_is_not_hedged`
  Allowing one trial on an unmeasured link fixed that test, but made reads `unavailable` and listings uncovered for a reader with 10 kB/s. Requiring a quick probe before the trial did not prevent that. Both were reverted.
- **Did not reproduce:** three holders that send a large store slowly were said to hold a catch-up for 30 minutes. That was read from the code before quorums. In simulation the catch-up takes 14 s: `honest_sources_replace_three_holders_that_send_a_large_store_slowly`.
