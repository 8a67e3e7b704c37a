# Second independent check

[The first check](independent-check.md) was repeated at commit `4f51233`, without a part in writing the peer, the checker or the
fixes. Later changes to the peer, such as `2b674b5`, did not run on separate machines. Nothing was rerun to get a pass.

| Test | Result |
|---|---|
| Faults on 14 three-core machines | Pass |
| Faults on 16 one-core machines | **Fail**: 20 Durability violations, most likely a gap in the test |
| Simulation of seeds `100000..110000`, all accounted for | **2 failed**, later traced to [a bug in the simulator](simulation.md) |
| Simulation of `110000..110500` at the later commit `02620ff` | **1 failed**, [since fixed](#seed-110276) |
| 1,256 catch-ups, each checked against the saved records | No record missing. **1 of 28 benchmark instances aborted** on an unsaved write. |

## Fault runs

Real processes, one run each. Loads, seeds, options and clock offsets equal those of the first check, whose histories gave the fault
times. They did not record the times of packet faults or the rates of reordering and duplication, so those are estimates. The machines were
new, and processor speeds vary between machines. Times are seconds after the start of the load.

| Fault | 14 machines | 16 machines |
|---|---|---|
| Power loss | Machines 7-12 from 30 to 50; all from 330 to 339 | Machine 3 from 40 to 55; 8-15 from 80 to 120 |
| Packet faults | 150 to 190 | 160 to 200, 450 to 490 |
| One-way partition | 1, 4, 6, 9 from 71 to 131 | 1, 4, 6, 9, 10 from 372 to 432 |
| Uneven partition | 2, 3, 10 from 226 to 296 | 2, 3, 12 from 231 to 321 |
| Destroyed | 0 and 13 at 201 | 0 and 15 at 502 |
| Even partition | 1-6 from 382 to 543 | 1-7 from 681 to 842 |

The changes between the checks were measured only together. [A third check](third-check.md) followed.

| First check, then second | 14 machines | 16 machines |
|---|---|---|
| Writes saved in time outside partitions | 99.96%, 99.98% | 88.9%, 97.5% |
| Their median latency | 0.10 s, 0.09 s | 2.5 s, 0.39 s |
| Savable writes that were late | 0 of 1,989, 0 of 1,995 | 155 of 6,723, 5 of 6,993 |
| Reads `unavailable` after convergence | 0, 0 | 54, 0 |
| Round probes over the limit | 0, 0 | 11, 0 |
| Longest convergence | 20 s, 37 s | 121 s, 73 s |
| `complete` while lacking an earlier record | 1 of 77, 2 of 77 | 10 of 118, 2 of 129 |

Those four peers lacked 1 to 20 records. [catch-up-completeness.md](catch-up-completeness.md) has the causes found later.

### The 20 Durability violations

Each says that a replica lacked an acknowledged record at its next inspection, while its recorded slice still had the address.

- They concern two peers, whose slices had grown during the last partition. Neither lost power after these acknowledgements, so a
  missing fsync could not have shown.
- Their disks lack three whole aligned ranges, old replicas included: `00000000-0fffffff` and `a0000000-bfffffff` at one, and
  `08000000-0bffffff` at the other. All lie outside the slices with which they restarted. The second is exactly one arc of a handoff pass.
- Other peers began to shrink 1 s after the heal, and over 100 had by 40 s.
- The test samples no slice while it inspects that peer's disk, which is slow on a saturated core. Kills that were due at 845 and
  848 s came at 865 and 858 s, 0.1 s after each inspection and before another sample.
- Each of the 20 records is on 41 to 61 final disks.

So both peers most likely shrank and handed off unobserved. The history cannot exclude a deletion inside the slice, so the
verdict stands. The test now samples the slice after each inspection, with no change to a predicate. That passed the 2-minute run on one host, and has not run on separate machines.

## Seed 110276

Ten of 281 savable writes stayed pending beyond their timeout, against a limit of 1%. All ten were saved after the faults ended.
The seed combines churn, the loss of half of 24 peers, and frequent address changes. The writes came from three authors, each of
which had restarted at a new address. A later trace showed that they reached nobody for minutes. The contacts file was rewritten
every 5 minutes or for new peer IDs, but not when neighbors moved. One author had joined with the ticket of another, which listed
such stale addresses. The file is now rewritten once it lacks the current address of a fifth of the neighbors. The predicate is
unchanged and the seed passes; as other commits also changed its run, the evidence is a directed test that fails without the fix.

## A refused write in the catch-up benchmark

One instance stopped after its first catch-up because a live write was not saved. The message named a 120 s timeout, but the
instance had run for 115 s. With the result printed, 3 of 48 local runs of `catch-up --case empty_disk --records 1000 --runs 1
--write-rate 5` failed in that way, each with `future_timestamp`. The authors were at most 4 minutes ahead, the peer's own clock was
right, and so was the median of all 18 clocks. By reading, a peer samples only those to which it sends membership requests, and
7 of the 18 were 2 or 4 minutes slow, so a small sample can have a slow median. P4 holds as worded and the client gets an error.
[network-time.md](network-time.md) has the fix. An instance with another seed replaced the lost runs, and two more brought the short cases to 300 runs.

## The link shaper against separate machines

Real processes: an empty disk, 400,000 records, 8 sources, home links, no live writes, and the same 4 cores for the returning peer.
On separate machines, no remembered peer was gone and no clock was skewed.

| Links | Seconds |
|---|---|
| The benchmark's shaper, one machine | 6.35, 6.66, 6.80, 6.94 |
| Nine virtual machines with their own delay and rate limits | 6.34, 6.54, 6.61, 6.63, 6.72 |

## Changes to tests that had failed

The sample below is seeds 50000 to 50199 at `4d7e7d3`, stopped by a time limit when 199 had reached their last phase.

| Change | As strict? |
|---|---|
| A group without a surviving address gets a ticket; only a stored, current address survives a restart | Yes, for P2 as documented. One sampled run needed a ticket. But the peer's own contacts file decides, so a peer that stores too few addresses is excused. |
| A peer without a slice fails P2; a run has a limit in virtual time; a disk is inspected again after a repair | Stricter |
| Simulated histories record every slice change, and killed replicas are no longer exempt | Stricter. Real histories still have one sample a second, so there it can raise a false alarm. |
| The shutdown task ends its process; suspensions end with the fault phase; the checker has indexes | Yes: no predicate changed |
| `not_found` passes once faults have erased every copy | Yes, unless a fifth copy existed at the read and was erased later: only final disks are searched. |
| An erased peer with a lowered quota stays impaired | Yes: the fault is still in force |
| Connection pool tests retain their connections | Yes: the assertions are unchanged |
| Hole punching and two write tests | Weakened at first; restored in `3acd20c` and `8fe485d` |
| The P3 exception lasts 2 minutes past a heal | Not a change: the first checker had it. It is wider than "beyond a partition". With 1 s instead, the sample had no violation. |
| A simulated round is judged only if no other stream used its connection | Slightly weaker: a run passes if all its rounds are skipped. The sample skipped 24 of 1,588, and no agreeing round among them reached the limit. |
| Rate limits are measured after the first 1.5 MB | Weaker: the initial burst is not bounded. Restored in `525b96b`. |
| The planted deletion also skips the withdrawal check | Weaker: it deletes every replica, and the seeds miss a deletion that only skips confirmations. `4f51233` adds a directed test for that. Restored in `9535fe7`. |
| The stream flood, reshaped before its first commit | Cannot be compared. It fails without the fix in `833b134`, as it should, and passes with starts 10 ms apart. It uses 80 connections; with 120, the honest read is refused. Fixed in `e0c5f31`. |
| The demo's replication is 7 instead of 5 | Weaker workload, same assertions. At 5, writes can still wait about a minute while 3 peers are down. That breaks no promise, and three quarters of the seeds use 5. Restored in `59584d9`. |
| On real machines, a new peer joins through a peer of its own machine | Weaker workload: many joins through one contact are no longer tested |

## Promises that the checker does not judge

The open gaps of [the first check](independent-check.md) remain. In addition:

| Promise | Gap |
|---|---|
| P2 restarts for a peer that starts, or a range that joins its slice | Such a peer or range is judged only after 10 minutes, so never in the real runs, which end 220 s after the load. |
| P2: no peer is still `syncing` | Judged only at 10 minutes, so likewise never in the real runs |
| P2 was first stated without an assumption about addresses | The documentation adds one, without which no protocol could reconnect two groups. |
| P3: `not_found` where absence can be established | `unavailable` for an absent record always passes. |
| P4 on every ingest path | Probes enter only through clients. Directed tests cover sync and reads. |
| P5 at any write rate | Rounds are probed only after the load. |
| `complete` means that the slice is up to date | Reported for real runs, but not a violation |

Closed since: `complete` is judged; a run without an agreeing round fails; simulated runs probe rounds under load; a contacts file
that should have had a surviving address earns no ticket; and in simulation the P3 exception
[ends at the reconnection](simulation.md#the-exception-of-p3-after-a-heal).

## A gap in P3, found by reading

`d282f73` let a round count although its time bound lags by up to 210 s. That round also renewed the holder's 300 s of authority
to confirm absence. By arithmetic, a record dated 300 s ahead could then be `not_found` 810 s after its save. No seed had shown
it. `4f51233` dates such a round at its bound; a directed test was added later, and fails with the fix reverted.
