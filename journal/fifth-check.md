# Fifth independent check

The check was repeated after the fixes that followed [the fourth](fourth-check.md), without a part in writing any of them. It changed
no code. Nothing was rerun to get a pass.

| Test | Commit | Result |
|---|---|---|
| Faults on 16 one-core machines | `3e7d9bb` | Pass, with one slow merge |
| Review of 8 product commits | `ea79528` | **1 false `not_found`**, partly fixed; 1 cause of duplicate rows |
| Review of 8 changes to tests | `ea79528` | 1 slightly weaker |

Fuzzing and the planted bugs were not repeated. `9d86530`, `2763afa`, `c3b7429` and `ea79528` came after the start of the fault run.

## The fault run

Real processes, one run, with the fourth check's load, sites and two wrong clocks, but seed 8105 and a convergence phase of 640 s.
Times are seconds after the start of the load.

| Fault | Machines and times |
|---|---|
| Power loss | 6 from 31 to 47; 0-7 from 76 to 127; 9 from 281 to 292, in a partition; all from 565 to 577; 3 from 600 to 615, in the recovery |
| 8% packet loss, 5% each of reordering and duplication | All from 161 to 212, from 451 to 497 and from 740 to 780 |
| Partition | 4, 9, 13 from 236 to 337; 1-3, 5, 8-10 from 670 to 840 |
| One-way partition | The packets from 2, 5, 7, 11, 14, from 371 to 437 |
| Destroyed | 0 and 15 at 506 |
| Single peers, by the seed | 51 restarts, 15 replacements, 12 suspensions, 11 old disks, 8 erased stores, 15 with flipped bytes |

| | Fourth check | Fifth check, with other faults |
|---|---|---|
| Saved records; lost | 36,380; 0 | 35,363; 0 |
| Writes saved in time outside partitions | 98.9% | 97.2% |
| Savable writes that were late | 2 of 6,572 | 16 of 5,635 |
| Longest convergence | 21 s | 14 s |
| Catch-ups; longest | 124; 26 s | 163; 60 s |
| Longest time without a `complete` holder | 150 s | 170 s |

A separate script read the history for what the checker does not judge:

- All 140 running peers ended `complete` with every saved record of their slices. 114 had been online for the last 10 minutes.
- Every saved record ended in the slices and on the disks of at least 13 of 14 machines. No write that was reported `pending` stayed so.
- Two reads in a partition gave `not_found` for a record that was saved within 10 s of them, which P3 allows.
- About 220 writes were refused as future records on the two partition sides whose median clocks were about 100 s slow, which P4 allows.
- Reads returned 97 workload records without a recorded write. A write is recorded with its response, which a power loss prevents.
  By arithmetic, machine 9 had about 90 open requests at 281 s, and the first such read was at 300 s.
- **The merge at 337 s was slow.** All three cut-off machines had grown their slices to the whole ring. Two shrank them within 45 s,
  but machine 13 still covered the ring 9 times at 540 s. Its core was saturated at 506 s, and it had 246 of the 279 overloaded or
  unanswered writes before the power loss at 565 s. No read of an absent record was `not_found` from 360 to 840 s, although the fourth
  check had 784 after its one-way partition. Whether the cause is that machine's clock, a day slow, or its speed was not determined.
- After convergence, 156 reads of absent records were `unavailable`. 130 fell into the 18 s from 1,228 s on, when 6 peers had left within 21 s.

## A false `not_found`, found in a directed simulation

`476782c` dates stores only in a recovery, but a catch-up trusts any complete source. A founder restored from an image taken before its
first neighbor became complete alone. Two `partial` peers with current stores caught up from it, and denied a record that was only on 4 offline machines.

`ea79528` fixes that case, and has the test. Two cases remain, by reading: former holders that become complete before a newer store
returns, and an old founder that a new peer asks first. **The commit added both to the exception of P3, which widens it**: the peer
with the newer store has the evidence to tell them from churn. Both need every copy to be unreachable, and neither loses data.

A wrong guess: a cut-off peer with a fast clock might date its store so far ahead that it blocks or decides a recovery. Directed
simulations with a clock 1 hour or 1 day fast gave the same results as with a correct one.

Reading found no wrong answer or loss in `2dc78c3`, `4024ad1`, `ba62b00`, `9d86530` or `2763afa`. `be5d4ec` counts only saved
records that still have a receipt, so other damage to an own record, followed by a SIGKILL, can still make an import repeat a row.

## Changes to tests

| Change | Is the new test as strict? |
|---|---|
| `f5bce17`: unjudged peers are reported, and stalled ones fail | Stricter. A peer that ends `partial` is counted, but still passes. |
| `85b3961`: another peer in a test of the checker | Yes: the assertion is unchanged |
| `eeb7f7f`: exempt writes are counted | Yes: the condition only moved |
| `41ec0a4`, `d4d97e7`: tests are split and share their set-up | Yes: no assertion, seed or time changed |
| `dce0cb6`, `8752187`: process tests retry an overloaded batch within their timeout | **Nearly**: they no longer notice a needless refusal. The simulated overload tests do. |
| `ea79528`: the scale model marks its founder | Yes |

## Promises and what checks them

[The fourth check's table](fourth-check.md#promises-and-what-checks-them) holds, with these changes:

| Promise | Real fault run | Simulated seeds | Directed tests |
|---|---|---|---|
| P2 | Now through the 10-minute deadline | Yes | Yes |
| An outdated store confirms no absence | No: it was not among the faults | No | Yes |
| A member behind a datagram firewall is dialed again | No | Only through P2 | Yes |
| An import repeats no row after damage | No | No | Real processes, for saved records |

## The repeat on `ea79528`

Another checker, without a part in the code, ran the same seed, options and schedule once on new machines. It added three read-only
samples of CPU use and status. **The run failed, with 1 violation of P5**, and was not rerun. No saved record was lost, no read was wrong, and
all 140 running peers ended `complete` with every saved record of their slices. [The seventh check](seventh-check.md) has the figures of a later run.

- **A round probe at 361 s moved no record in 32,866 B.** It ran on the slowest machine, 25 s after a heal and without injected packet loss.
  `TrafficMeter` counts the whole connection, so concurrent merge or handoff streams are the probable cause. A difference whose records
  other rounds delivered, or a retransmitted handshake, would look the same. To tell them apart, a probe must record its remote peer,
  round trips and stream bytes.
- **A peer was `complete` at 456 s without a valid copy of one record**, which the checker does not count as a violation. The test had
  flipped a byte in that copy at 446 s. The peer logged the damage at 699 s, and had the record again at 729 s.
- 4 pending writes have no recorded save. The test erased their author's store within 10 s of them.
- **The slow merge did not repeat**: all three cut-off machines had shrunk their slices by 380 s. Machine 13 had the same wrong clock,
  so its speed is the probable cause. Its idle peers used 0.31% of a core each in the first run, the most of any surviving machine, and 0.19% now, the least.
  By reading, saturation sustains itself: `resize_slice` withdraws a range only after uploads to 2 holders of each merged ring. Those offer
  every ID, run one at a time, pause for 4 queuing delays, and are discarded by the next merge, which began at 437 s. Until then,
  the peer receives every write. This was not reproduced or fixed.
- Convergence took up to 50 s instead of 14 s. The cause was not determined.

Reading found no defect in `c3b7429`. Its listing reads the live outbox, so it can include a write that arrives during the request.

The two tables of promises omit these, which the real run does not check:

| Promise | Checked by |
|---|---|
| A restarted founder's store is provisional | Directed tests; [a miss of P3 remains](store-lineage.md) |
| A miss is `unavailable` in an announced range | Directed tests |
| A probe stays under 8,000 B through a 7 s outage | Directed tests |
| P4 with forged relayed clocks, and for dates before 1970 | Not examined |
| The design holds at 400,000 peers and at 20 billion records | Not examined |
