# Sixth independent check

The fault run of [the fifth check](fifth-check.md#the-repeat-on-ea79528) had failed P5 with 32,866 B. A checker without a part in the code repeated it
in a home network, and changed no code. All figures are from real processes. Nothing was rerun to get a pass.

**Both runs, on `6909c44` and then on `2330413`, kept P5 and failed Availability.** No saved record was lost and no read was wrong.
In both, most peers ended `partial`, which the checker does not judge.

## Method

16 one-core AMD EPYC virtual machines with 10 peers each. The seed (8105), options, load, wrong clocks and [fault schedule](fifth-check.md#the-fault-run) are
those of the earlier run. Every fault began within 2 s of its planned time. The differences:

- Each peer has its own emulated router and home link, in the mix of NAT kinds of the requirements, without a relay.
- All peers are 80 ms apart. Before, only the two sites were.
- The emulation runs on the machine's one core, beside its peers. **So these runs cannot separate the cost of the new code from that of the emulation.**
- The peers' MTU is 1500, inside tunnels with a larger one. A peer behind NAT gets a new address at each restart, replacement, suspension and power loss.
- A destroyed machine loses power and never starts again, so that its history can be collected.
- The meter of a round [has changed](nat-transport.md#the-round-that-reported-32866-b), and so has the checker.

Read-only samples of CPU use and of the peers' status were added, in each run all but one after the load. A separate script read the history for what the checker does not judge.

## Figures

| | `ea79528`, no NAT | Run 1, `6909c44` | Run 2, `2330413` |
|---|---|---|---|
| Violations | 1 of RoundCost | **1 of Availability** | **1 of Availability** |
| Saved records; lost | 35,556; 0 | 29,488; 0 | 29,469; 0 |
| Fewest machines with a record at the end, of 14 | | 12 | 13 |
| Costliest round in agreement (limit 16,000 B); after the load | **32,866 B**; 453 B | 10,424 B; 1,188 B | 1,310 B; 1,214 B |
| Such rounds; under load | 143; 6 | 145; 8 | 139; 4 |
| Savable writes that were late (limit 1%) | 5 of 5,622 | **730 of 5,555** | **648 of 5,527** |
| Writes saved within 30 s, outside partitions | 96.6% | 75.7% | 75.2% |
| Refused as overloaded, outside partitions | 360 | 4,688 | 4,818 |
| Latency of those saved, p50 and p99 | 0.025 s, 22 s | 0.11 s, 6.9 s | 0.13 s, 6.5 s |
| Convergence after the heal, p50 and maximum (limit 600 s) | 23 s, 50 s | 30 s, 144 s | 15 s, 85 s |
| Of 140 peers at the end: with every saved record of the slice; `complete` | 140; 140 | 140; **8** | 140; **37** |
| Reads of records over 10 minutes old; `not_found` | 33,754; 0 | 31,578; 0 | 31,425; 0 |
| Longest time without a `not_found` for an absent record | About 300 s | **From 339 s to the last read, at 1,320 s** | From 371 to 900 s |
| Longest time in which an address had no `complete` holder | 180 s | **From 565 s to the end, at 1,480 s** | **The same** |
| Catch-ups; `complete` while lacking an earlier record | 164; 1 | 123; 1 | 131; 1 |
| Sent per peer in the last 160 s, without requests | | 11.6 kB/s | 5.7 kB/s |

## Run 1

### The violation: writes are refused after a mass restart or a merge

| Seconds | Preceding event | Valid writes outside partitions | Not saved in time | Where |
|---|---|---|---|---|
| 0 to 127 | Power loss of 1, then of 8 machines | 4,816 | 1 | |
| 127 to 236 | 80 peers restart | 5,166 | 1,357 | All machines |
| 337 to 371 | Heal | 1,580 | 251 | 79% on the 3 machines that had been cut off |
| 437 to 565 | Heal | 5,759 | 607 | 74% on 2 of those 3 |
| 565 to 670 | 140 peers restart | 3,708 | 2,884 | All machines |

Nine in ten of these were refused as overloaded. Admission reacted to real delay: the peers logged that responses took seconds longer than usual.

- **After a restart**, the mean peer sent 100 to 230 kB/s for about a minute, and the median catch-up of the run took 59 s. The refusals began at 130 s,
  before any packet loss. By arithmetic, a peer had missed about 300 records then, or 0.12 MB. From 577 s to the end, the mean peer ran 1,694 rounds and sent 32 MB,
  with 6.3 MB of discovery and 1.5 MB of records. By reading, each restarted peer checks every holder of its slice, which here is about half of all peers, and
  dials each one whose digest differs. The bytes were not attributed further, and no profile was taken.
- **After the heal at 337 s**, the slow merge of the fifth check repeated. Machine 4's peers had grown to the whole ring each, and still covered it 8.6 times
  at 560 s and 8.2 times at the end. Its load average was 11 to 13 in each sample up to 976 s.

### Not a violation for the checker: 132 peers stay `partial`

Machines 0 and 15 were destroyed 59 s before all machines lost power. Ordinary churn replaced a peer on machine 12 at 510 s and one on machine 1 at 558 s. All four were
still among the last holders, and a short outage tolerates 2 machines. At the end, all 132 named machines 0 and 15 in `possible_loss`, and 119 also
named 1 or 12. Why the other 13 stayed `partial` was not determined; an erased store counts as missing without being named, and the test erased 4 after the outage.

This is the documented behavior, and ends with `lumen recover`, which the schedule does not run. But no record was missing, and `ea79528` recovered by itself. Meanwhile no miss is confirmed, and
15 peers reported `handoff_stalled`.

### Smaller findings

- The one incomplete catch-up is that of the earlier run: the test flipped a byte at that peer at 446 s.
- One pending write has no recorded save. The test erased its author's store.
- The peers' logs are not fsynced, so the power losses removed most lines from before 565 s.

## Run 2

It ran on new machines. Its commit has three changes that matter here: `e603f44` keeps a departed holder for 10 s instead of 2 minutes, `2330413` probes
a difference twice before a requested round dials, and the checker has further changes.

**The violation repeated.** In the five periods above, 0, 1,001, 297, 1,122 and 2,786 writes were not saved in time. 45 s after the restart of all peers, 10 of 14 cores had no idle time.
On those, the peers got 35 to 42%, the emulation and the clients 11 to 14%, the machine's tunnel 11 to 14%, its agent 8 to 12%, and its host took about 19%. So a machine's own traffic costs
more here than on a real link, and a run with more cores would tell how much of the violation is left. None was made. The slow merge repeated too, again on machine 4.

**`e603f44` did not have its intended effect.** All 103 `partial` peers still named machines 0 and 15, and 1 or 12. From 1,020 s on, 30% of the misses were `unavailable`,
and 12 peers ended with `handoff_stalled`. Why holders that had died 59 s before the outage were still awaited was not determined. Two candidates, by reading:

- Their removal needs membership's detection, which is slower under load, and then two ticks that can be 15 s apart.
- Without the clocks of machines 0 and 15, network time steps back by 38 s. Claims are ordered by that time, so a set that still has them can look newer than one that does not.

**The evidence for P5 under load is thin.** Of about 32 planned probes under load, 25 and 19 were recorded, and only 8 and 4 of those moved no record. Rounds that moved a few
records, which P5 does not limit, cost as much as 17,969 B for 2. The meter changed together with the code, so the cause of the 32,866 B remains untraced.

The incomplete catch-up and the pending write of run 1 repeated, after the same injected faults.

## What was judged

| Promise | In these runs |
|---|---|
| P1: fsynced on 4 machines, survives any 2 | Judged: each named copy at its disk's next inspection, also after power losses; one pair of destroyed machines |
| Authors keep their records, and pending writes are retried | Judged |
| 4 copies remain at each deletion | No. Only the final copies were counted. |
| P2, with skewed clocks (F2) and shifting slices (F3) | Judged through the 10-minute deadline, for all 140 peers |
| P3: exact bytes, and no `not_found` after 10 minutes | Judged for each read. The second half says little where every miss is `unavailable`. |
| P3: `unavailable` is at most 0.1% under churn, and ends within 3 minutes | **No**, since the history has no `FaultsEnded`. Only a saved record that is `unavailable` after convergence fails. |
| P3: listings and exports; `leave`; `lumen recover` | No: not in the workload |
| P4 | For clients, within the range of the clock offsets. Disks are searched for future records. Not for forged clocks or dates before 1970. |
| P5 | Judged **by the peer's own count**, which omits lost packets and estimates a stream on a shared connection. Only requested rounds are probed, not gossip, and a probe that fails is not recorded. |
| F1: no record is fetched again; F3: shifts move little | No. The load is 48 writes/s, not 3,000. |
| `complete` has every earlier record | Judged for process starts outside partitions. A peer that never becomes `complete` has no case. |
| 99% of the savable writes are saved in time | Judged, for about a quarter of the writes outside partitions |
| Old, empty and damaged disks; suspension; new addresses | Among the faults |
| Full, slow and failing disks; stepped clocks; long outages; misbehaving peers | Not among the faults |
| Catch-up times, idle traffic and scale | No. The benchmarks were not repeated. |
