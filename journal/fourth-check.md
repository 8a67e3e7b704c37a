# Fourth independent check

After [the third check](third-check.md), the store's appends became concurrent, slices got a repair threshold, and failed seeds led to
changes in the peer and in the checker. The check was repeated without a part in writing any of them. It added one fix to the
store (`20d63b4`) and one to the checker (`9d7a7cf`), which had no independent review. Nothing was rerun to get a pass.

| Test | Commit | Result |
|---|---|---|
| Faults on 16 one-core machines | `2e0cd33` | Pass |
| Review of the store | `400b802` | **1 race that could lose a pending own record**, since fixed |
| Review of the changes to tests | `9000f1e` | **3 checks weakened**, 2 of them since restored |
| Planted bugs | `b5cbced` | 5 of 5 reported |
| Fuzzing, 10 minutes per target on a loaded machine | `f00bed9` | No finding. Inputs: `codecs` 8,101,550, `store_files` 2,901,105, `exchanges` 1,229,683, `reconciliation` 346,573, `batch_equation` 118,047, `peer` 100,464. |

Later changes to the peer, such as `13c678c` and `b50b00b`, did not run on separate machines.

## The fault run

Real processes, one run, with the seed, load, options, sites, clocks and fault times of the third check. This time all peers
joined before the load, as in the first two checks. Times are seconds after the start of the load.

| Fault | Machines and times |
|---|---|
| Power loss | 3 from 40 to 55; 8-15 from 80 to 120; all from 560 to 569 |
| 5% each of packet loss, reordering and duplication | All from 160 to 200, and from 450 to 490 |
| Partition | 2, 3, 12 from 231 to 321; 1-7 from 681 to 842 |
| One-way partition | The packets from 1, 4, 6, 9, 10, from 372 to 432. The earlier checks did not record their direction. |
| Destroyed | 0 and 15 at 502 |
| Single peers, by the seed | 34 restarts, 6 replacements, 9 suspensions, 7 old disks, 13 erased stores, 8 with flipped bytes |

[The fifth check](fifth-check.md) has more of its figures. The changes were measured only together, on other machines.

| | Third check | Fourth check |
|---|---|---|
| Peers that did not restart | 3 | 0 |
| Writes saved in time outside partitions | 97.0% | 98.9% |
| Longest convergence | 19 s | 21 s |
| Longest time without a `complete` holder | 170 s | 150 s |
| Reads of absent records answered `not_found`, 440 to 560 s | 0 of 1,305 | 784 of 1,340 |
| Costliest round probe | 9,565 B | 7,735 B; 450 B after the load |

The seed again restored old disks at 378, 528 and 547 s, and those peers restarted after the power loss. That supports the third
check's explanation of its failure.

A separate script read the history for what the checker does not judge:

- All 140 running peers, 10 of them restarted after the load, ended `complete` with every saved record of their slices.
- Every saved record ended in the slices and on the disks of at least 12 of 14 machines.
- Two reads in a partition gave `not_found` for a record that was saved at about that time, which P3 allows.
- 11 pending writes were never saved. The test destroyed their author's store at 304 s, while it was cut off with 2 other machines.

## A race in the store, found by reading

An append now looks for duplicates before it queues for the writer. That assumed that only an append adds an ID to the index, but a
compaction can too:

1. A compaction selects a live record and writes its copy.
2. During that fsync, a read finds the old copy damaged and removes the ID.
3. The record arrives again as a replica, and its append finds the ID absent.
4. The compaction indexes its copy, and the append replaces it unseen.

The record was then counted twice, and a pending own record became a replica. In a directed test with real threads, `delete_records`
deleted it. Since `20d63b4`, a store that has found damage looks for duplicates under the writer's lock until it is reopened.
The cost of that to a later catch-up was not measured. Holding the catalog's lock through every look-up was not built, because
it would delay the commits of undamaged stores.

Reading found no acknowledgement before an fsync, no deadlock, and no snapshot or compaction that misses an unindexed replica.
A new test opens the durable image after each append while other threads delete, compact and write snapshots. It passed 100 of 100 runs.

## The shorter cross-check

Both changes were only read. `3e3b372` is sound: a write's 3 replicas share an address and no machine, so the holders that it skips
cannot include all of them. `246abc0` narrows the assumption that replicas answer in time. Once the found records have reached the
source, a silent dial gets 8 round trips plus 300 ms instead of 10 s, as it does when nothing is found.

## Changes to tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `4c6ebcf`: the sides of a healed partition are rings, not machines | Yes: it failed misses that preceded any merge | **No.** It also excused a miss in a merged ring if the record's first 4 peers were offline. `9d7a7cf` requires one of them, or a complete holder, in another ring. The original histories of seeds 220956, 229860 and 1365000 still pass. |
| `4224c04`: a peer that joins a merging ring is judged like its members | Yes: it gave that peer less time than the members | Yes, apart from the 3 s after the join |
| `9feab68`: a new ticket if churn removes a group's last contact | Yes: no protocol can reconnect such a group | Nearly: a peer that ignores a contact is excused if that contact leaves within 2 minutes of the heal |
| `c36f2c9`: a refusal is judged by the clocks at its response | Yes: P4 required the refusal | Yes: Admission judges the same refusals with the same bounds |
| `f185126`: a write is savable only if its author can join | Yes: the author had no address of a running member | Nearly: a slow join is excused once its contacts have left. Every pending write must still be saved. |
| `42f3ce7`: an inspection of a running holder refutes a save only after 100 ms | Yes: it compared two machines' clocks exactly | Nearly. A missing fsync shows only after a power loss, and those inspections are judged as before. That clocks caused the one violation among 40,000 peers is plausible but unmeasured. |
| `e441fe8`: the grace period is tested with 10 failed peers instead of 4 | No: the design changed. Coverage is restored to 10 machines instead of 12; P1 needs 4. | Yes, for the new design, together with the new test of the threshold |
| `eca2f8d`: a requested round probes before it dials | No test changed | **No.** Round probes on real peers now dial only if their datagrams differ or go unanswered. A real handshake with frames of 1,200 B is still tested, and seeds with blocked datagrams include a modeled one. |
| `3d2078c`: the writer returns another value | No | **No.** The planted-bug script no longer found its first pattern. Restored in `88c1eec`. |
| `3764ac7`: simulated events are never early | Yes | Yes, but it changes what old seeds replay |
| `81cbff3`: 8 contacts in a ticket; `1f11d07`: adopted processes; other edits of test helpers | No | Yes: only the expected contact count differs |
| `e5348a8`: peers that never joined form a ring only on request, which the scenario makes | Yes: it required a ring that allowed a wrong `not_found` | The directed test is stricter. The scenario helps only if no online peer ever had a slice, where P2 promises nothing. |
| `9000f1e`: a stored contact can have several addresses | Yes, after `b50b00b` | Yes: it prevents unneeded tickets |

## Promises and what checks them

| Promise | Real fault run | Simulated seeds | Directed tests |
|---|---|---|---|
| P1: fsynced on 4 machines | Each named disk, also after a power loss | At the acknowledgement | A crash at every disk operation; threads |
| P1: survives any 2 of them | 2 destroyed machines | A random pair, at the acknowledgement | Real processes |
| 4 copies remain at each deletion | No | Sampled | Yes |
| Authors keep their records; pending writes are retried across restarts | Yes | Yes | Yes |
| P2, with skewed clocks (F2) and unequal, shifting slices (F3) | Within 220 s; later starts by a separate script | Yes | Also with push disabled |
| P3: exact bytes; no `not_found` after 10 minutes | Every read | Every read | Damaged copies, forging peers |
| P3: `not_found` where absence can be established | Counted, not judged | No | Yes |
| P4 for clients | Within the range of the clock offsets | Exact in runs without offsets | Real processes with wrong clocks |
| P4 for sync and push | No | Disks are searched for future records | Misbehaving peers |
| P5 without a handshake | During and after the load | During and after the load | 100 and 20,000 records |
| P5 with a handshake | Rarely | Modeled | Real sockets. **Missed** if the link stalls: [up to 36 kB](round-cost-under-loss.md). |
| F1: no record in flight is fetched again | No | No | Yes |
| F3: shifts move little | No | No | A model of 40,000 peers |
| `complete` has every earlier record | Process starts outside partitions | Also ranges that join a slice | Yes |
| Old, empty and damaged disks; suspension | Yes | Yes | Yes |
| Full, slow and failing disks; stepped clocks | No | Yes | Yes |
| Misbehaving peers; hosts without the ticket | Forged records from clients | Forged records from clients | Yes, and fuzzing |
| The audit of the last 24 hours; a range without history confirms no absence | No | Only through P2 and P3 | Yes |
| Catch-up times and scale | No | No | Benchmarks, which this check did not repeat |

P2 and P3 were first stated without the assumption that an address survives between any two groups. The simulator gives such groups a
new ticket only when the faults end.
