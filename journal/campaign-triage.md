# Failures of new simulation seeds

Each row is one campaign of `lumen-sim run`. A seed replays only on its own build, because any change of timing reshuffles it. Some builds were of a working tree, and are named by their last change.

| Seeds | Build | Failures |
|---|---|---|
| About 2,000 from 1000720000 | 47e6cf01 | 11; five are below |
| 1000800000..1000800400 | 4 voters while holders leave | 2 of 400 |
| From 1000801000, stopped after over 200 had started | Successors for stopping holders | 0 |
| From 1000802000, stopped after over 300 had started | Drawn epochs for repeated probes | 0 |
| 1000900000..1000903000 | 1fb5d388, the final peer | 3 of 3,000, all of availability |

| Seed | Violation | Cause | State |
|---|---|---|---|
| 1000720636, 1000721355 | `lumen recover` after one loss | [Three voters](quorums-without-recovery.md#three-voters), one dead and one restarted | Fixed |
| 1000720879 | Writes never saved | The same. Why the scenario ran no recovery there was not traced. | Fixed |
| 1000720532 | `lumen recover` after one loss | The scenario. Two writes were dated 299 s ahead while most clocks were behind, so the voters rightly refused them. The simulated operator took that for a lost quorum; the recovery found no range. | Fixed in the scenario |
| 1000720989 | A request without a response | A catch-up behind 5.7 kB/s and a slow disk stored 18 records in an hour, in 707 rounds. It starved an export on that link, which took one step per 150 s. | d5becd64 halves the concurrent rounds after such timeouts |
| 1000800233 | A request without a response | The scenario. Churn had replaced the peers that an outage was to start, so its clients waited for an online peer, and the end of the faults for the clients. | Fixed in the scenario |
| 1000800298 | A chunk stays `partial` | Among 200 peers, an early one whose slice was 60% of the ring lacked 9 online peers near the far end of its view, for 20 minutes after a restart of all. It also kept dropping them as voters. Why no link repaired its view is unknown. | Open |
| 1000731090 | `lumen recover` after one loss | Not traced: its build had neither the log of the histories nor the fix for three voters. All quotas were full and one machine was lost, as in 1000721355. | Unknown |
| 1000900338 | A pending write on 1 machine | The checker. The record was dated 299 s ahead, and 8 ms after its submission the clocks were stepped by up to 240 s. P4 then lets the holders refuse it, but the checker takes the limit at the submission. | Fixed in the checker |
| 1000902075 | `lumen recover` after one loss | Flipped bits in several logs. One address, that of a damaged record, had no quorum, although its 9 voters were online. Why no intact copy restored their votes was not traced. | Open |
| 1000902355 | A write still pending over 60 s after the faults | Not traced. Its author was in a stale group behind a partition, and all machines were suspended for 5 hours. | Open |

## What made the traces short

`RUST_LOG=lumen_peer=debug` now prints the peers of each proposal, and the history of each range without a quorum. Three seeds showed their common cause in one line each.

Three of eight failures were errors of the scenario, or were hidden by it. A slow link usually ends after 400 s, so a catch-up that never ends there passes unless a request waits for it.
