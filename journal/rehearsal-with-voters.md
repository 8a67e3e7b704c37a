# 4,000 peers with voter quorums

## The question

Voter quorums had run on at most a few hundred real peers, all on one machine. One machine cannot give 4,000 peers a core per 40 of them and also build and test.
Do joins, a restart of all peers, the loss of 5% of the machines, a partition and returns after a week work among 4,000 peers, and where does their time go?
100 one-core machines are the smallest network that [is representative](rehearsal.md#twenty-machines-are-not-a-small-copy-of-the-network).

## Method

Real processes on 100 AMD EPYC virtual machines with one core and 40 peers each (machine 0 has 4 cores), in the emulated home network, with 2.5 million records. One run per build, of 19 minutes.

```sh
lumen-bench machine ... --machine-count 100 --archive-records 2500000 --join-seconds 100 --loading-seconds 20 --settling-seconds 140 \
    --load 300@300 --outage 90:9999:95-99 --partition 180:240:0-49 --returns 10:170:200 --max-downtime-seconds 60 --convergence-seconds 120
```

Before the load, 4,000 peers join, three quarters of them are replaced within 100 s, and all restart at once a week later. The steps of a catch-up are from each peer's `caught up` log line, and the CPU shares from `/proc/stat` every 5 s.

## First run: e0351611

No record was lost, and no read of a saved record was `not_found`. Until the partition, 0.1% of the writes missed their timeout, and writes took 0.36 s at p50 and 1.0 s at p99. [Where the time goes](where-the-time-goes.md) has the returns.

| Phase | User | Kernel | Stolen by the host | Disk wait | Idle | Busiest machine |
|---|---|---|---|---|---|---|
| Idle | 8% | 11% | 4% | 0% | 78% | 64% |
| Restart of all | 45% | 40% | 13% | 0% | 1% | 100% |
| 300 writes/s, with returns | 20% | 24% | 5% | 2% | 50% | 100% |
| After 5% of the machines died | 27% | 28% | 4% | 2% | 40% | 99% |
| Partition into halves, 60 s | 50% | 37% | 9% | 0% | 4% | 100% |
| The minute after the heal | 45% | 41% | 14% | 0% | 0% | 100% |
| The next two minutes, without writes | 44% | 38% | 10% | 0% | 8% | 100% |

The kernel's share includes the emulated links and the machines' own tunnels. It found three things that no smaller run had shown:

1. **A partition of 60 s collapsed the network for 3 minutes more.** Peers sent 30 to 40 kB/s while they fetched almost nothing. 4,048 writes were not on 4 machines in time, and 136 peers had not converged at the end. `ce3dd0d`, without voters, had no such violation.
2. **A few peers that joined under saturation took up to 70% of the ring as their slice.** They ran over 1,000 rounds, used up to 245 MiB, and stayed `syncing` for 11 minutes.
3. **A restart of all peers took 48 s at p50 and 77 s at p99**, with 92 rounds per peer that fetched nothing. Half of the machines were done after 74 s and 90% after 84 s; the last one held a peer of the second kind.

Four new peers never joined. Their tickets were probably from peers that the run had replaced, which was not traced.

## The traffic of a partition

The simulator counts voting requests with the transport's packets, so the first guess was hole punching toward the lost half. Counting packets by the task that sent them showed otherwise (simulation, 160 peers, 60 s, per peer and second):

| Sender | Requests | Packets, without replies and forwarding |
|---|---|---|
| Polls for pending writes | 5.3 | 5.8 |
| Proposals of voters | 3.5 | 4.2 |
| Retries of catch-up | 2.3 | 2.3 |
| The quorum monitor | 1.7 | 1.8 |
| Membership: pushes, heartbeats, probes | 7.3 | 9.9 |
| All, with replies and forwarding | | 57, against 10 under the same load before |

Four loops each probed a range without a quorum on their own, and each fell back to asking every holder. A core with 40 peers saturates at about 25 packets per peer and second (arithmetic, from the first table).

## Second run: 597e1ae0

It has one prober per peer, polls by look-up, late timers as a sign of saturation, a bounded first slice, and the new paths of writes and catch-up. Their gains are not separated here.
The machines were other ones, and the host stole 9% of their time under load instead of 5%.

| Measure | First run | Second run |
|---|---|---|
| Lost records; `not_found` for saved ones | 0; 0 | 0; 0 |
| Writes that were not on 4 machines in time | 4,048 | 1,148 |
| Peers that had not converged at the end; rounds over 16 kB | 136; 1 | 2, which never joined; 0 |
| From the heal until the read p99 is under 1.5 s | Over 140 s | 70 s |
| Sent per peer: under load; in the partition | 5.4; 23 to 41 kB/s | 3.9; 20 to 25 kB/s |
| Busy share of the cores: under load; in the partition; from 60 s after the heal | 50%; 96%; 92% | 49%; 94%; 38% |
| Largest peer | 245 MiB | 29 MiB |
| Write p50 and p99 before any failure, over the 10 s intervals | 0.35 to 0.36; 0.84 to 1.03 s | 0.37 to 0.44; 0.78 to 1.18 s |
| Returns after a week: p50, p99, maximum | 1.6, 6.0, 8.9 s | 1.4, 10.2, 37.4 s |
| Restart of all: p50, p99, maximum | 48, 77, 460 s | 45, 78, 172 s |

**What stands in the way.** The cores still saturate 10 s into the partition, and during the replacement of 30 peers per second. No function has over 3% in a profile of a saturated machine, and the kernel has 40%, so only fewer packets help.
The tail of the returns got worse. Its five slowest started within 25 s after the loss of 5% of the machines, when the median machine was 62% busy and the busiest 99%. One run each cannot say whether the code or the slower machines caused that.

## An idle peer

80 real peers on loopback, without status requests: 1.0 ms of CPU and 12.6 wake-ups per second each. By `perf`, 37% is the runtime's parking and waking, and no function of lumen has over 7%; `start_probes` has 6%.
About ten loops have timers of 0.5 to 5 s, and the runtime's timer wheel wakes two or three times for each. Aligning them to one tick would save about a third (arithmetic), or 1.4% of a core with 40 peers. It was not built.

## The questions of the next runs

1. With [the cheaper emulation](emulation-cost.md), do the changes to membership, voter changes and writes end the violations in a partition? And what do a return of 30% of the peers and 100 times the load do among 4,000 peers?
2. Do returns, the loss of 5% of the machines and a partition of 10 minutes meet their targets with slices of a million records? 500 such stores take 270 GB, which one machine does not have.
   The first such run filled some disks, and its idle peers took 3% of a core. A second one with fewer peers per disk has to show why, because smaller slices on one machine did not.
3. Do the hubs, the set-up's times and the checker hold beyond 256 machines, where [the machines' tunnels](real-scale-runs.md) cost most? The full run has one try, so 300 machines rehearse it.

## The answers

Real processes, one run each, with hubs. The runs at 3b4432af and 0c3ce6e0 did not yet count a second invitation as a violation: 8 and 6 peers needed one.

```sh
# 4,000 peers, 3b4432af: the first command, with
--hubs 3 --settling-seconds 80 --load 440@300,20@30000,70@300 --returns 10:170:200 --returns 360:360:1200
# 12,000 peers, 0c3ce6e0
--machine-count 300 --hubs 8 --archive-records 7500000 --join-seconds 150 --loading-seconds 30 --settling-seconds 90 --load 330@900 \
    --outage 90:9999:285-299 --partition 180:240:0-149 --returns 10:170:600 --max-downtime-seconds 60 --convergence-seconds 120
# Full stores, 0c3ce6e0
--machine-count 50 --hubs 2 --peer-count 8 --archive-records 20000000 --join-seconds 40 --loading-seconds 170 --settling-seconds 60 --load 600@150 \
    --returns 10:130:40 --returns 330:450:50 --outage 460:9999:47-49 --returns 461:500:20 --returns 550:550:120 --max-downtime-seconds 60 --convergence-seconds 100
```

The first two columns differ in the peer and in the machines drawn, so they show roughly the gain of [membership's budget](membership-budget.md), [cheaper voter changes](cost-of-voter-changes.md) and [the changes to writes](cost-of-a-write.md) together. Those entries separate them in simulation.

| Measure | 4,000 peers, c54d1c23 | 4,000, 3b4432af | 12,000, 0c3ce6e0 |
|---|---|---|---|
| Violations of the 4 copies in time, through the partition, at peers that had joined | 13 | 1 | 2 |
| Sent per peer in the partition, at the peak | 32 kB/s | 27 kB/s | 21 kB/s |
| Idle share of the cores while three quarters of the peers are replaced | 5% | 35% | 50%, at a rate that is a sixth lower |
| From the heal until the write p99 is under 1.5 s | Over 60 s | 20 s | 10 s |
| Write p50; read p50 | 0.40; 0.28 s | 0.30; 0.19 s | 0.39; 0.28 s |
| Returns after a week: p50, p99 | 1.12, 5.3 s | 0.98, 2.6 s | 0.92, 1.68 s |

Three times the peers cost a request about one more round trip, and a machine no more CPU time. A hub took 0.6 cores for 37 machines.

**The loss of 5% cost one range its quorum for good.** Five of its 9 voters were on the 15 dead machines. I had read the chance, 0.003% per range, as negligible; but 12,000 peers have thousands of ranges.
No timer may replace those voters, so its 30 writes stayed pending. A run with a loss for good needs `lumen recover` to end without a violation.

**A fresh ticket could be dead.** Six new peers of one machine got useless tickets, because a ticket ranked unchecked routes by uptime. In [the first runs](emulation-cost.md) I had taken that for a fault of the set-up.
The build of the 12,000 peers had only half of the fix, and one peer joined with neither of its two tickets. The whole fix has not run at this size.

**100 times the load collapsed 4,000 peers for over 150 s.** They admitted 27 writes each beyond what they saved, and the backlog cost about 70 ms of CPU time per write instead of 16 (arithmetic). [It is not fixed](cost-of-a-write.md).

**A return of 30% is bound by CPU time.** With 12 returns per core it took 17 s at p50, and with 2.4 returns of full stores 5.3 s.

**The first run with full stores is partly unexplained.** It had 10 peers with 1.15 million records each on disks of 8 GB, and I had not allowed for uneven slices: about a fifth of the disks filled up. It had 219 violations of availability, convergence and round cost, and no wrong answer.
From its restart on, peers on all machines took 3.5% of a core, 25 kB/s and much disk time, also without load. My guess was handoffs after slices shrank. The second run, with 8 peers per machine and a later build, took 0.3% and 0.8 kB/s,
so there was nothing to profile, and the guess stands unchecked.

## The questions before the full run

1. Does `lumen recover` end in time among thousands of peers, and does the run then end without a violation? One machine answers that with empty stores. It cannot restart 4,000 peers at once with a core per 40.
2. Do the scripts, the hubs, the archive and the complete fix of the tickets work together with `--recover` on separate machines? 100 machines answer that.
3. Do look-ups, changes of voters, `lumen recover` and the catch-up's tail hold among 40,000 peers? Only [the full run](full-network.md) can show it.

Only 500 machines were available for the third question, not 1,000. With 80 peers per core instead of 40, they still show a ring of 40,000, but with half of the planned CPU time per peer.

[The full run](run-of-40000-peers.md) left two questions that one machine cannot answer. Does `lumen recover` end among 40,000 peers once neighbors probe the voters? That needs no archive and little load, so 400 machines with 100 peers each do.
And does the change to admission end the collapse of 4,000 peers under 100 times the load? That takes 100 more.

## The tables and the set-up at 47e6cf01

### 12,000 peers with machine loss and a partition

300 machines run 40 peers each, at 0c3ce6e0. They take 900 writes/s and 300 reads/s. A slice has about 10,000 records, 1% of its full size.
Fifteen machines die for good, and later half are cut off for a minute.

![Latency, requests and complete holders over time](images/scale-12000-real.svg)

| Measure | Target | Measured |
|---|---|---|
| Lost records of 284,885; `not_found` in 112,084 reads of saved records | 0; 0 | 0; 0 |
| Valid writes saved in time, outside the partition | 99.9% | 99.97% |
| 583 returns that lack up to 10,000 records: p50, p99, maximum | p99 2 s | 0.92 s, 1.68 s, 1.96 s |
| Write p50, p99 before any failure; p99 after the loss | p99 0.6 s; 1 s | 0.39 s, **0.8 to 1.3 s**; **1.4 s** |
| Read p50, p99 before any failure | p99 0.6 s | 0.28 s, **0.7 to 1.1 s** |
| During the partition: writes saved in time; `unavailable` reads of saved records | | 68%; 1% |
| From the heal until the p99 of reads and writes is under 1.5 s | 60 s | 10 s |
| All peers restart at once after a week: p50, p99, maximum | | 18 s, 30 s, 72 s |
| Violations | 0 | **68** |

| Cause of the violations | Count |
|---|---|
| The dead machines had 5 of the 9 voters of 0.02% of the ring, and nobody ran `lumen recover`. | 42 |
| One new peer never joined, probably because its tickets named only departed peers. Five others needed a second ticket. | 24 |
| A write was not on 4 machines in time. | 2 |

A loss of 5% leaves 0.003% of the ring [without a quorum](../docs/guarantees.md#availability) on average. Among 40,000 peers, expect that to hit some range.

### Overload

100 machines run 40 peers each, at 3b4432af.

| Case | Target | Measured |
|---|---|---|
| 30% of the peers return at once: p50, p99; write p99 | p99 6 s; double | **17 s, 28 s; 18 s** |
| 100 times the load for 20 s | Normal within 15 s | **80% of the normal load was saved after 70 s.** The burst left 108,000 writes pending, because admission allows each of the 40 peers a backlog. |

[Single requests](../docs/performance.md#single-requests) has the cost of a write and the capacity of one core.

### A network with an archive

`lumen-bench machine --archive-records N` gives the peers their records before the load starts. Every machine generates the whole archive from the
seed and stores its own peers' part, so nothing is copied, and each machine can check any disk. `lumen-bench archive` prints the same records.

| Step | Duration | What happens |
|---|---|---|
| Formation | `--join-seconds`, and at least 40 s | The peers join with empty stores, and with clocks that are a week slow. |
| Replacement, only with `--returns` | The same again, with at most 120 s of replacements | A quarter of the peers save their contacts. New peers at new addresses replace the others. |
| Loading | `--loading-seconds` | All peers are killed. Each store gets the records of its slice. |
| Restart | `--settling-seconds` | All peers start with their real clocks, and behind NAT with new addresses. `--start-time` follows. |

| Scheduled fault, in seconds after `--start-time` | Effect |
|---|---|
| `--returns START:END:COUNT` | Each peer exits 30 s before its return. It gets back its week-old contacts, slice and voter state, and loses 10,000 random records of the archive. |
| `--returns TIME:TIME:COUNT` | The same for peers drawn from all. Three in four have week-old addresses of neighbors that still exist. |
| `--outage START:END:MACHINES` | Their peers are killed, and restart at END if the run lasts that long. |
| `--partition START:END:MACHINES` | The emulated network drops the packets between them and the others. |

Half of the reads then go to the archive, and `not_found` is a violation. Each inspection of a running peer compares its recovered index with the archive
in every complete range, and reads and verifies the records of the load and those that the peer had lost. The report times each return
and names the logs of the slowest.

| Cost on one core | Measured |
|---|---|
| Generating and hashing the whole archive, during the formation | 4 to 9 µs per record, and 2 B of memory |
| Generating, verifying and storing a machine's part | 9 to 21 µs per copy |
| Disk | 550 B per copy |

The signatures are valid, but their nonces come from a table of 262,144, which saves a curve operation per record.

### Simulation of the whole peer

```sh
lumen-sim load --peers 1000 --load-seconds 660 --failure-seconds 30 --jobs 3    # 10 minutes
```

The peer and store code run unchanged in virtual time, in a home network. Each peer takes 0.075 writes/s and 0.025 reads/s, with 20% churn per hour. Then 5% of
the machines lose power, and half are cut off for a minute. With `--jobs` above 1, a seed does not replay its run. For larger networks, `--capacity 75` gives a machine of 40 peers one queue for
2,100 to 4,200 datagrams/s, like a one-core virtual machine. `--packet-kinds` adds the packets of each 10 s by message.

| Measure | Target | Simulated, for release 0.2.0 |
|---|---|---|
| Violations; `not_found` for saved records; unsaved writes | 0; 0; 0.1% | 0; 0; 0 of 54,724 |
| Write p50, p99 | 0.25 s, 0.6 s | 0.18 s, 0.59 s |
| Read p50, p99 | p99 0.6 s | 0.25 s, **0.73 s** |
| Write p99; read p99 while 5% of the machines die | | 0.63 s; 0.70 s |
| Catch-up of 300 returns: p99, maximum | | 1.6 s, 1.9 s |
| During the partition: unavailable reads; write p99 | | 2.1%; 11 s |
| Convergence after the heal | 180 s | 16 s |
| Idle bytes sent | 1 kB/s | 0.49 kB/s |

The simulator leaves out CPU time other than per datagram, QUIC packets, congestion control and HTTP. Stores start empty, and a returning peer was away for 20 s.
Larger runs sample the fsynced copies and the deletions. The [slice model](../docs/performance.md#membership) has the data that slice changes move at full archive size.

That ring did not form, at 138 joins per second through one ticket. One more run of 500 machines, with the final peer and the earlier 105 joins per second, has to show whether a change broke joining, and answer the question about `lumen recover`.
