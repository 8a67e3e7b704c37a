# The run of 40,000 peers in a home network

[The questions](rehearsal-with-voters.md#the-questions-before-the-full-run) were whether look-ups, changes of voters, `lumen recover` and the catch-up's tail hold among 40,000 peers.
[Scale](../docs/scale.md) has the results and the command. All figures here are from real processes, one run each, unless they say otherwise.

## The runs before it

| Run | Commit | Result |
|---|---|---|
| 3,840 peers in a home network on one machine, beside builds | 0d62dd7e | Collapse. The cores were saturated to the end, 2,136 peers never got a slice, and 7% of the writes were saved in time. No wrong answer. |
| The same on a quiet machine, with slower joins | afaac1f0 | 48 violations. Processes stood still for 20 to 69 s while the network formed, with 35 to 40% of the time in the kernel. Afterward the network was normal. |
| 4,000 peers on one machine, on loopback | afaac1f0 | No violation, and 99.996% of the writes saved in time |
| 4,000 peers on 100 machines, of which 12 die | 0d62dd7e | No violation. Two ranges lost their quorum, and `lumen recover` restored them in 32 s. With `--faults-ended`, which is meant for a loss of 5%, their waiting writes are 4 violations. |

I first blamed the stalls on the kernel's neighbor table, but its limit was 262,144. Creating thousands of network namespaces in one kernel is the likely cause, and was not traced. One machine has not had a clean run of 4,000 peers with NAT.

## Half of the machines

A cluster of over 500 machines was refused. That left two runs with the planned one core per machine:

| Option | Shows | Hides |
|---|---|---|
| 20,000 peers, 40 per core | Latencies at the planned processor time | Anything that needs a ring of 40,000. It adds little to the run of 12,000. |
| 40,000 peers, 80 per core (chosen) | The ring at its design size, rate and churn | Whether a miss comes from the size or from the processor time |

The replacements before the load took 240 s instead of 120 s, which kept their rate per core.

## What held

No record was lost or denied, through a restart of all peers, a loss of 5% and a partition under saturation. All 38,000 surviving peers converged.
A write took 0.42 s at p50 and a read 0.30 s, against 0.39 and 0.28 s among 12,000 peers and 0.31 and 0.20 s among 4,000. An idle peer took 0.2% of a core in all three.

## The 2,463 violations

| Time | Count | Cause |
|---|---|---|
| Set-up | 30 | A new peer had no slice after 60 s, and needed a second invitation. 17 were on machines with no idle time. The other 13 are not traced. |
| Load and loss, before the partition | 145 | Writes without a response, or not saved. 99 name one of 4 machines, of which 3 were over 90% busy. |
| Partition, and the 2 minutes after it | 2,247 | The processors were 92 to 94% busy on average for 2 minutes. Writes missed their 4 copies within 30 s, and pending writes the 60 s after the heal. |
| Later | 41 | `lumen recover` did not end, so 16 peers stayed `partial` where the loss had taken a quorum. |

The checker reports per shard of the ring, so a violation can stand for many requests: 17,131 of 574,955 writes were not on 4 machines in time. Its bound for saturated machines, 180 s, was not applied.

## The catch-up's tail follows the machine's load

Returns between 0 and 175 s, by the peer's own log and by how busy its machine was meanwhile:

| Machine | Returns | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| A hub, with 4 cores | 54 | 0.88 s | 1.2 s | | 2.0 s |
| One core, under 55% busy | 1,222 | 1.2 s | 1.7 s | 2.9 s | 13.5 s |
| 55 to 75% | 622 | 1.5 s | 2.9 s | 6.9 s | 18.7 s |
| Over 75% | 70 | 2.8 s | 12.2 s | | 30.2 s |

In the slowest tenth, the wait for verification rose from 0.6 to 2.2 s on average, the join from 0.30 to 0.66 s, and discovery from 0.26 to 0.63 s. So most of the tail is the returning peer's own processor, which it shared with 79 others.
The hubs suggest that the ring's size alone would meet 2 s, but 54 returns give no p99. The report's p99 of 9.9 s also counts 4 returns on machines that died meanwhile, and one of 74 s.

## `lumen recover`

It had two steps in which one peer contacted most of the ring.

| Step | First design | Now |
|---|---|---|
| Inspection | The operator's peer probes the voters of every range. That took 4 s among 3,520 peers, but **178 s** among 38,000. It named 103 ranges, although reads hardly failed, so most were probably its own timeouts. | A holder of each range probes its neighbors. The operator's peer probes only what that one does not confirm. |
| Redelivery | It asks every online peer, 128 at a time: about 220 s for 40,000 (arithmetic; never run). | One peer per 24 adjacent ones asks the others. It asks the members of a failed group itself: 120 of 3,521. |

A delegate can only shorten the work. Each failure falls back to the first design, so the rules for an offline peer stay in one function.

I had fixed the redelivery before the run, from reading, and judged the inspection by its 4 s. That was the wrong guess. The first groups were also sorted by peer ID instead of by position, which the final tester, a model, found by reading.

With both changes, at 1fb5d388, 40,000 peers with empty stores formed as before, and took 3,000 writes/s for 40 s while 8% of the machines died. `lumen recover` then named 2 ranges, each with its missing machines, and restored them. All peers were `complete` at the end.

| Step, among 36,819 online peers | Time |
|---|---|
| Inspection | 55 s, against 178 s |
| Holding the ranges, listing the peers, and the groups' redeliveries | 54 s |
| Asking 840 members of failed groups, and the restart | 17 s |

That run had no lost or denied record, and saved 99.7% of the writes in time; 311 of the other 366 had no response, nearly all at the moment when their machines died. Its 4 violations are reads that were `unavailable` over a minute after the load. They are not traced, and the peers' logs were not kept.

**A wrong answer, found on the way.** When a request to a peer failed, the operator's peer looked that peer up, and took a failed look-up for an offline peer. In simulation, an operator that was cut off for 55 s just before the redelivery
skipped an online author, and the recovery then denied its saved record, in 5 of 8 timings. Only a look-up that succeeds now shows that a peer is offline. Cuts of 25 and 45 s, and 60 earlier timings with shorter cuts, had shown nothing.

## A ring that did not form

The first try of that run had 400 machines with 100 peers each, at 4efa70bb. To save time I raised the joins from 105 to 138 per second, all with the founder's ticket, which names only the founder.
Its responses were late from the first seconds, joins nearly stopped within two minutes, and 29,369 of 36,800 peers never got a slice, although the machines were 70% idle. The waiting peers' retries probably kept that one peer overloaded;
that was not traced. The founder was also the operator's peer, so its `lumen recover` timed out and showed nothing. No answer was wrong. The next run, at 105 per second, formed as fast as the first, so no change had broken joining.

## 100 times the load

4,000 peers on 100 machines took 30,000 writes/s for 20 s, at 4efa70bb, after [the change to admission](burst-collapse.md).

| Measure | 3b4432af | 4efa70bb |
|---|---|---|
| Writes left pending | 108,000 | 26,601, all saved later |
| Share of the normal load saved in time, 10 s after the burst | | 88% |
| Until 99.9% are saved again | Over 150 s; 80% after 70 s | 50 s |

The earlier burst followed a return of 30% of the peers, so the two runs differ in more than the code. The target of 15 s is still missed, and the checker counts 13,115 violations of availability.

## Cost

All of these runs took 757 core-hours. About 55 of them were a finished cluster that I left idle for 6 minutes, and about 140 the ring that did not form.
