# Simulation and the history checker

## Problem

The promises concern combinations of crashes, partitions, clocks and disks at timers of minutes to a day. A real-process run covers
one combination in many minutes and cannot be replayed.

## Decisions

**Async peers on a paused tokio runtime.** The peer code stays ordinary async Rust behind an injected executor, transport, file
system and clock. A test runs all 27 faults at once twice and compares the histories event by event; it passed on its first run. The
price is that a job is atomic and takes no CPU time, so races inside the store and overload need other tests.

**Frames instead of packets.** One event per write, and no frame for a keep-alive: an idle timer exists only while a fault silences
a connection. Running a real QUIC stack was not tried.

**Keep-alives are charged when they occur.** The capacity model first added them to the connection's next frame, to save a timer. A
connection that was drained after 65 idle seconds then put 26 datagrams into the queue at once. At 75 datagrams/s that gave delays of
292 to 372 ms a minute after 11 of 12 heals, above the saturation threshold, on machines that were 3% busy.

**Disks are inspected through recovery.** The checker opens the store on a copy of the fsynced sectors, then hashes and verifies what
it reads. Scanning files for record bytes would be independent of the store, but would count deleted records and records that
recovery drops.

**Old records come from a small network.** P3 binds only after 10 minutes. Five peers idle through that time before the network
grows, which costs a quarter or less of idling the whole network (arithmetic) and makes every run hand off the founders' slices.

**Deletions are inspected when they happen.** New holders usually fetch a range before the old ones release it, so the final disks
would rarely show a premature deletion.

**Planted bugs are text replacements in a temporary copy,** so the product has no switch for them. On seeds 0, 2, 6 and 11:

| Bug | Seeds that fail | Predicate |
|---|---|---|
| Acknowledgement before fsync | 4 | A saved record is not fsynced |
| Two replicas on one machine | 2 | A saved write names 3 machines |
| Deletion before handoff | 1 | A deletion leaves too few machines |
| Skipped signature check | 4 | A forged record is saved |
| `not_found` from a syncing peer | 2 | An old record is `not_found` |

The deletion bug first deleted a withdrawn range without confirmations. After the withdrawal fix below, these seeds no longer caught
it: a withdrawal itself waits for 4 complete holders, so no sampled record fell below 4 copies. For a time it skipped both steps.
Since 9535fe7, it again only skips confirmations. The checker was right, but no scenario had a record on just 4 machines whose other
holders could not store it. The shrink fault now ends with that case, and 3 of the 4 seeds failed with the bug.
After changes to the write path none did, and later seed 11 again. Of the first 10 seeds of that fault alone, 7 catch it, so the script runs 5.

## Speed

The aim was 1 to 2 CPU-seconds per seed. The first profile was flat: libc 19% (mostly malloc), Ed25519 15%, tokio 12%, BLAKE3 8%, the
simulated network 6%. With mimalloc, 11 fixed seeds took 19.7 CPU-seconds instead of 28.5 (one run each on a loaded machine, with other
commits in between). The mean over 9,375 seeds is 3.1 s, so the aim is missed. Caching signature verdicts across peers could
save at most 15% and would change the code under test, so it was not built.

## Bugs in the product

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1306 | Holders never got a saved record | Disabling push also disabled the author's recheck. All 3 replicas stopped 6 s after the save. | The recheck always runs. Without push it only restores the quorum. |
| 11, 173, 740 | A range stayed `partial` with every peer online, which blocks handoff and `not_found` for 24 hours | Holders that left or lowered their quotas at one instant each counted the others' old records, and all withdrew the range with its history. | No history is withdrawn for 3 s after the own reach falls. 14 of 30 such seeds were affected before, and 0 after. |
| 224 | A peer was found 713 s after a heal | Contacts were probed one per 40 s or slower, and former neighbors never, so a single surviving address went unused. | A peer that knows a quarter of the ring probes every stored contact within 4 minutes, or 80 s while it suspects a partition. The seed then converges in 203 s. |
| 7600 | A peer stayed `syncing` for good | Half of the clocks were about 4 minutes slow and the others fast. Its median fell in the fast half, so every round's time bound lay in its past and the round did not count. | The bound may lag by 210 s. |

Probing only the contacts inside the known range would be cheaper, but left seed 224 failing. The full sweep costs about 1.8 kB/s per 60
dead contacts (arithmetic), in networks of up to a few hundred peers. It also exposed a look-up whose 8 best candidates were all dead and
filled its parallel queries for 4 s; the limit is now 12.

The withdrawal bug broke no promise. It was found by temporarily requiring every chunk to end `complete`. That is not a predicate,
because a range rightly stays `partial` when most of its holders are gone.

## Bugs in the tests

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 53, 69, 144 | Rings never merged | Erased disks had replaced every identity that a group knew, so the assumption of one surviving address did not hold. | The scenario computes which groups share no address and gives only those a ticket. |
| 2492 | A peer stayed alone | It had joined with a full disk for 3 s and returned 20 minutes later. The scenario counted neighbors that it could never have stored. | Across a restart, only an address in a contacts file survives. |
| 2492 | That peer passed P2 | Its slice was empty. Only the check of reads noticed. | A peer without a slice at the deadline is a violation. |
| 300 | A peer stayed alone | Four flips hit both copies in its contacts file. The scenario still counted that file, and the previous process's ticket. | Neither counts. |
| 192 | A resumed peer never reconnected | The connection pool was suspected first. In fact a canceled shutdown had closed the network without ending the process. | The shutdown task ends its own process. |
| 117, 685, 2654, 3869, 4255 | Agreeing rounds of 17 to 65 kB | The count covers the whole connection. A per-stream trace showed one round trip, and a concurrent stream of 15 to 61 kB. | A round is judged only if no other stream carried data; 8 rounds are tried instead of 4. |
| Unrecorded | Campaigns slowed down without any failure | The load awaited a response from a peer that stayed suspended until the load ended. Such seeds occupied one thread after another, so the first large campaign covered an unknown part of its 4,800 seeds. | Suspensions end with the fault phase, and a run has a limit in virtual time. |
| 54 and 11 more | Savable writes failed | An erased peer kept its lowered quota, but its new ID was not marked as impaired. | It is marked again at each start. |
| 1662, 5874, 8493, 9465 | Rings never merged | A contacts file had the peer ID, but with an earlier address. | The stored address must be the current one. |
| 8736 | `not_found` for an old record | Faults had erased every copy, so the answer was true. | Not a violation if all 4 original disks were hit and no disk has the record. |

## The campaign at `2323aa6`

Of 16 ranges of 625 seeds, one was stopped by a time limit after at least 600 had started. In all, 19 seeds failed. Any code change
gives a seed a different run, so the fixes were applied to that commit, with the contact sweep enabled only from the end of the
faults. All 19 then passed. The whole campaign was not repeated.

Seeds 2335 and 8110 passed with a convergence time of 600 s. In 2335, the only online copies of 4 records were at authors that had
finished rechecking, while 7 other copies were offline. P2 does not cover that, but the scenario waits for such records before it
inspects a disk, so the time is only an upper bound.

## The campaign at `4f51233`

Of 2,030 seeds from 200000, run just before this commit, one failed. Of seeds `100000..110000`, two failed.

**201819, a product bug.** A peer stayed `syncing` with its network time an hour ahead. Its clock had stepped forward by an hour,
3 s after another machine's had stepped by a day. One sample decided between step and suspend, so the peer advanced all its samples.
Half of the peers were gone, and their samples were never replaced. Now up to 15 machines vote, a vote for a suspend must match the
jump's length, and the correction follows the current majority. With that, the seed's trace is unchanged up to the step, and it passes.
A first responder that stepped by the same amount still misleads the peer until the second response.

**101941 and 107313, a test bug.** A replica seemed to have acknowledged a record outside its slice. In both traces the chunk was
complete between two samples of the slice, for 0.33 s and 0.57 s, before the slice shrank. Faster sampling would only make that
rarer, and a task that watches the slice could shift the schedule and hide the failure. The executor now checks the slice after
every poll and records each change. Both seeds then pass on the same commit, with traces that are identical but for the recorded
slices. Killed replicas are no longer exempt from the check. In those two runs, 40 more writes count as savable, which enlarges
the denominator of the 99% rule.

Seed 201819 and the earlier 224 and 7600 now have directed tests, each of which fails with its fix reverted.

### Passing seeds that take over 180 s

| Seeds of the 10,000 | Time | Cause |
|---|---|---|
| 69, all with skewed clocks | Up to 259 s | Real. Peers sample different clocks, so some medians are up to 4 minutes slow, and P4 makes those peers refuse a record dated +4:59 for that long. |
| 104714 | 228 s | Real. One peer had no neighbor for over 200 s, which fits the contact sweep's period of 240 s. |
| 100434, 102123 | Reported as 600 s | Outside P2, like 2335: half of the peers were gone, and the only online copies were at authors that had finished rechecking. Those records were not restored. |

The first guess for the large group was the contact sweep, because the times end near 240 s. Eight such seeds from 200000 were
traced. In seven, every late peer was `complete` with all its neighbors, and all 17 sampled missing records were dated +4:59. In
the eighth, 201004, every peer had been inspected as converged by 110 s, but the checker used a final inspection, so its 236 s
is only an upper bound.

Each row has since had a change:

| Row | Change |
|---|---|
| Skewed clocks | [Closer medians](network-time.md) |
| 104714 | The sweep takes 120 s, which doubles the probes of dead contacts in small rings. |
| 600 s | A disk is inspected once only authors have what it lacks, and again whenever it lacks less. The checker still decides what is due, and the run still waits for those records. They are still not restored: that would take a recheck of old writes by every author after each mass loss, when the network is weakest. |

## The exception of P3 after a heal

The checker excused `not_found` for 2 minutes past a heal, and the load ended at the heal, so almost no read fell in that time. Ending the
exception at the heal itself is impossible: no peer can know of it before a probe crosses. Long runs now read old records 5 times
a second after the final heal, and the exception ends 3 s after the reader and one of the record's peers each list a neighbor
from the other side. A peer's own report can thus only make the verdict stricter. Real runs do not record it and keep the 2 minutes.

Those reads found a wrong answer in seed 9465. Two peers had been cut off for 15 minutes. At the heal, four newer peers reached them
20 s before the main ring, caught up from them, and confirmed the absence of old records: a third of the holders could suspect a
partition without preventing that. Now one such holder prevents it. The price is that one wrong suspicion makes misses in a slice
`unavailable` for up to an hour.

## The campaign at `1a07146`

This was the first campaign with admission control and with machines that block datagrams. Of 3,000 seeds, 28 failed Availability:
27 by write requests that were rejected as a whole, and 201986 by a read whose dials were refused. A request that fell back from a
blocked port to a stream reported its 1.6 s as a response time, so a firewalled peer took itself for saturated after each start. A
directed test reproduces that. With the fix and other commits, 26 of the seeds pass, though some have no firewall and so pass only
because their runs changed. The other two, 200553 and 200896, have packet faults, whose jitter also looks like a queuing delay.

## Rings that stayed separate after a heal

Each cause was confirmed by replaying its seed at the failing commit, with only its fix enabled, from the final heal on. Each also has
a directed test that fails without the fix.

| Seed, commit | Cause | Fix |
|---|---|---|
| 5874, `4936473` | One peer of a stale group restarted with a new ticket, whose ring answered first. It probed only the ticket's contacts, so its group stayed a ring for 90 s and answered `not_found`. | A new ticket also probes the stored contacts that are absent from the view. Convergence fell from 104 to 25 s. |
| 218094, `c6aee06` | New peers with empty disks, on the majority's machines, reached the minority 9 s before the majority did. Those machines counted as returned, which ended the suspicion and allowed `not_found`. | Only the lost peers end a suspicion at once. Other peers on their machines shorten it to 150 s, which exceeds one contact sweep. |
| 210264, `c6aee06` | A firewalled peer with the last copy of some records never reached its new ticket. Departed neighbors used all 4 fallback dials of every 30 s. | The limit applies only while datagrams arrive from some peer. Converges in 65 s. |
| 1590018, `1f11d07` | Two peers on one firewalled machine received each other's datagrams, so that limit applied. They probed their one valid contact every 80 s, but reached it only after 1,044 s. | A ring of up to 3 machines dials every contact that it probes. Converges in 63 s. |
| 2002686, `4224c04` | One address survived a partition of 15 minutes. Four running peers had known it, but with 86 peers over time, their lists of 64 neighbors had evicted it. | A small ring probes the last 64 evicted neighbors every 480 s. Converges in 163 s. A longer list at the usual 120 s would double the probes of dead contacts instead of adding a quarter (arithmetic). |

The first guess for 5874 was that the checker should treat lost addresses as a partition. That would have hidden a product bug.
For 218094, ignoring the other peers altogether would leave misses `unavailable` for an hour after machines are reinstalled.

Two related cases remain, by reading. A group that suspects no partition still confirms absence until it finds the other ring, also to a
peer that joins it after the heal. And a peer that knows only open paths can still spend its 4 dials on departed contacts, so a firewalled
ring of 4 or more machines may have to find it instead.

Seed 224 showed the first case in an uncommitted build. A stale ring and the main ring, neither withholding absence, merged 35 s after the
heal. Empty peers had joined the ring of the opposite side within a second, and the checker, which assigns sides by machine, ended the
exception then. That was an error in the checker; see seed 229860 below.

## Catch-up, writes and slow seeds at `c6aee06`

Each fix was applied to that commit and enabled only from just before the failure. Both seeds then pass, and each has a directed
test that fails without its fix.

**219417, a product bug.** A peer's address changed during its cross-check, which silenced all its connections. After 5 s it
skipped the 13 stalled rounds of 30 and became `complete` without a saved record. A stall now closes the connection, and the round
is retried once; the seed then skips 1 round. The retry's stall timeout is 2 s, to limit what holders gain by stalling on purpose:
with 8 of them, a catch-up takes 10.7 s. A saturated peer retries on the same connection, to avoid handshakes, so an address change
during saturation can still cause the failure.

**219197, a product bug.** An address had healthy holders on exactly 3 machines, one of which also had a full holder. For a short
batch, a coordinator asks one holder per machine to acknowledge, in an order fixed by connections and ring distance, and the others
get only a push. So retries repeated the refusal. Blocked datagram ports send nearly all writes through coordinators; the direct
path already replaced a failed holder. Coordinators now do too, unless they are saturated, and the seed's late writes fall from 3 to 0.
A random order, as for seed 500429, was not built: it only makes the refusal less likely.

**212413 and 211046 miss the target of 180 s, mostly because of P4.** Both save records dated +4:59 by true time shortly before
the heal, and the median clock of the healed network is slow. A peer with that median must refuse them until the limit passes
their timestamps. Nothing was changed.

| Seed | Median of the online machines | Last record admissible, after the heal (arithmetic) | Converged |
|---|---|---|---|
| 212413 | 240 s slow, and 204 s after some churn | 216 s; 238 s for a peer that keeps the first median | 245 s |
| 211046 | 193 s slow | 173 s | 192 s |

The remainders fit the wait for a gossip cycle, which is up to 50 s. A round timed for the moment of admission might bring 211046
under the target, but not 212413. It would need rounds to report records beyond the limit, and was not built.

## Two `not_found` results before a ring merge, at `a968398`

Seeds 229860 and 220956 failed Integrity. In both, the read ends after the heal but before the reader's ring and the
record's ring have found each other, so the exception of P3 applies. The checker reported them because it assigned sides by machine,
although a peer without a ring joins whichever ring its contacts are in. In both traces, only `is_unaware_of` prevents the excuse.

**229860 is the case of seed 224.** A stale group saved the record. Of its 4 peers, only peer 8 kept its disk.

| Time, s | Event |
|---|---|
| 1239.8 | The partition heals. |
| 1240.3 | Peers 5 and 6, on the stale machines but with erased disks, have joined the main ring. The reader lists them, and counts as `Reconnected`. |
| 1241.8 | Peer 13, on a main machine but without neighbors since 1203.7 s, has joined the stale ring: peer 8 was its only contact that responded. Peer 8 lists only peers 7 and 13, and counts as `Reconnected`. |
| 1246.08 | The main ring answers `not_found`. |
| 1246.21 | Peer 8 starts the first merge. |

**220956 needs only one such peer.** The record was saved beyond a partition of 4,180 s, which exceeds the hour of suspicion. The reader,
peer 35, is on a machine of the record's side, but had found no ring since its disk was erased at 2482 s. After the heal at 4810.8 s, only
contacts in the minority's ring responded to it. It joined that ring at 4812.9 s and answered `not_found` at 4813.17 s. The first
merge started at 4813.72 s. The checker never considers the reader separated from the record, because their machines were not.

One change was built and discarded: discovery also probes each contact that responds but is absent from the discovered view. Enabled
from the heal on, it started the merge of 220956 0.8 s earlier, and both seeds failed at the same times. Peers 13 and 35 each had responses from
only one ring.

Since 4c6ebcf, the history has the connected components of the neighbor lists, and the exception also lasts until 3 s after the reader
and one of the record's peers have shared one. A reader that has joined the other side's ring is excused only if all members from that
side would be. Judging it by its own machine would not hold it to the suspicion of those members, which is what seeds 9465 and 218094
were about. With only the test changes applied to `a968398`, both seeds pass with identical traces. They show separate rings until after each read.

## Offline coordinators and a lost last contact at `a968398`

**225807, a product bug.** With push disabled, 7 of 12 peers were killed as a batch was written. All 5 coordinators of the first
attempt were offline. The author had seen none accept after 2.4 s, but waited for the 12 s timeout. The second attempt had 3 offline
coordinators, and the other 2 forwarded only to offline holders. Now a holder among the first 10 that does not accept in time does not
count toward the limit. A saturated author keeps the old limit, because more hedges would add to its load.

The replay has the same 5 timeouts and then saves the batch in 4.6 s; late writes fall from 16 to 0. A directed test fails without
the fix. A short batch sent by exchange has no `Accepted`, so 5 offline coordinators still cost it an attempt.

**220639, a scenario error.** Peer 12 started with an empty disk at 632.6 s, during a partition. Three of its ticket's
4 contacts were already gone for good. The fourth, peer 14, was on the other side, so no peer ever learned of peer 12. The partition
healed at 768.6 s, and churn removed peer 14 at 772.7 s, between two discovery retries, which back off to 30 s.

No address survived, so the last assumption of P2 does not hold. But `reconnect_groups` tests that assumption only at the heal, while
churn continues, so it gave peer 12 no new ticket. With the final churn delayed by 60 s as an experiment, peer 12 has its slice 18 s after
the heal and the seed passes. Faster retries would only narrow the interval. Since 9feab68, the scenario tests the assumption again after
each departure in the first 2 minutes. A contact that lasts longer should have been used, so its loss earns no ticket. The seed's trace
is identical up to the new ticket, and it passes.

## Three CatchUp failures at `a968398`

The first guess was that the cross-check had skipped all 3 replicas. It had skipped at most 2 holders in the traced passes.

| Seeds | Cause | Fix |
|---|---|---|
| 221205, 226878 | A shutdown closed the network during a pass. Every dial of the cross-check failed locally, so all 20 and 38 checks ended as offline. The ranges became `complete` 1 to 2 ms before the process ended. | A pass completes nothing if the network is closed or paused at its end. |
| 224648 | Peer 15 lost power at 656.98 s, 12 ms into its first start. It had stored the network's parameters, but a background task had not yet stored the ticket's contacts. It restarted without a ticket and formed a second ring, which grew through its tickets and saved records that the main ring could not find. | A first start stores the contacts before the parameters, and fails if it cannot. |

The first fix alone passes both of its seeds, with unchanged convergence times. The second changes the timing of every first start, so
a passing seed proves little. Each cause therefore has a directed test that fails without its fix:
`shutdown_during_the_cross_check_completes_nothing` and `interrupted_join_never_stores_the_network_without_contacts`.

Waiting until membership reports silent holders as offline was not built. It would not fix 224648, whose replicas were in no view of
the main ring, and it would delay every catch-up that has 3 dead neighbors.

## The target of 180 s cannot be met together with P4

Ten of the seeds `230000..240000` converged in over 180 s at `1385bc6`. In each, a record is saved within the limit of P4, but the median
clock of the healed network is 185 to 240 s slow. The second column is computed from each history: the first second after the load at
which the median of the online machines admits every saved record. For the last column, an uncommitted build ran gossip cycles every 4 s
instead of up to 40 s from the heal on, which approximates rounds timed for the moment of admission.

| Seed | Admissible, s | Converged, s | With 4 s cycles, s |
|---|---|---|---|
| 232947 | 213 | 233 | 220 |
| 234723 | 196 | 220 | 204 |
| 237080 | 188 | 195 | 187 |
| 235025 | 187 | 217 | 195 |
| 239889 | 186 | 204 | 196 |
| 236184 | 177 | 198 | 183 |
| 233074 | 176 | 203 | 182 |
| 236411 | 173 | 198 | 183 |
| 234563 | 151 | 186 | 161 |
| 235356 | 146 | 200 | 158 |

In five seeds, P4 alone forbids convergence within 180 s. Ten times the gossip brings two seeds under the target and lowers the maximum by 13 s,
so it was dropped. Only admitting such records early would meet the target, for example on the replicas' signed acknowledgements,
and P4 applies to every ingest path. Counted from admissibility, these seeds converge within 54 s.

## Dense faults

Ordinary seeds fail too rarely to test a fix on a few cores. An uncommitted build drew 7 to 12 extra faults per seed, on 20 peers. Of about
4,500 such runs, on several commits, 5 failed:

| Cause | Change |
|---|---|
| No member was left | [A ring forms after 5 minutes](completeness-and-absence.md) |
| Network time ran ahead of every clock | [It stops at the own clock](network-time.md) |
| Clocks were set back during a write, and the checker counted the refusal that P4 requires as a late write | It uses the clocks up to the response (c36f2c9) |
| Two peers stayed separate. Their only surviving address was in one contacts file, in a run with over 80 peers. A guess is that the list of 64 had dropped it. | Probably that for seed 2002686 |
| `not_found`. With push disabled, all 5 peers that had the record left for good 3.5 s after its save. | None: the threat model excludes that, though the checker does not |

## Writes that no protocol can save

In seeds 1395014, 1691012 and 1712005 at `1f11d07`, new peers were late with their writes. The first guess, a stale contacts file,
was wrong: an outage had stopped all 4 contacts of their tickets. The checker now counts the writes of a peer that has never had
a slice only if online ticket contacts lead from it to the ring. Such writes must still be saved by the end of the run.

## Failures per campaign

Each campaign used new seeds. The fixes for a failure followed its campaign, in some cases after the next one.

| Commit | Seeds | Failed |
|---|---|---|
| 1a07146 | `200000..203000` | 28 |
| c6aee06 | `210000..220000` | 4 |
| a968398 | `220000..230000` | 7 |
| 1385bc6 | `230000..240000` | 2: 232221 (CatchUp) and 232350 (Integrity), [both product bugs](completeness-and-absence.md) |
| 1f11d07 | 43,804 from 1000000 up | 16 |
| 4224c04 | `2000000..2021000` | 2 |
| b5cbced | `3000000..3010000` | 2, with one cause |
| 9000f1e | `4000000..4010000` | 1: 4002110, [a second ring](second-ring.md) |
| 9000f1e | `5000000..5020000` | 1: 5000163, [holders that appeared late](catch-up-completeness.md) |
| 4d128ea | `6000000..6010000` | 1: 6009231, [a false queuing delay](stream-response-times.md) |
| 670f0f1 | `7000000..7010000` | 1: 7001669, [an arrival that was not stored](catch-up-completeness.md) |
| 8482213 | `8000000..8010000` | 0 |
| ea79528 | `10000000..10010000` | 0 |

The last campaign's verdict does not depend on the two checks that [the second ring](second-ring.md#the-price) relaxed. Its logs show no
restart of a sole remaining member, and no write was exempt for an unreachable ring.

At ea79528 the checker also caught all 5 planted bugs, and each of the 6 fuzz targets ran for 10 minutes without a finding.
