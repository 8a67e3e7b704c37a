# Scale and request figures before the home network

The scale page and the page on single requests as they stood at f7c349f. Every peer in these runs was public and used no relay, and
the simulator had no NAT. Several options of the commands have changed since.

## Separate machines: real processes

One-core virtual machines with 40 peers each, 80 ms round trip, MTU 1500, commit f8203e3. All peers join through one ticket. For 610 s,
each machine then takes 3.2 writes/s and 1 read/s with the [default workload](../docs/testing.md#real-processes): Zipf authors, hot keys, 20% churn
per hour and clocks up to 4 minutes off. At 241 s, 5% of the machines lose power for good. At 451 s, half of the machines are cut off
for a minute. Traffic passes through tunnels on the same cores, and processor speeds differ by up to 2x.

```sh
lumen-bench machine --machine-index I --machine-count 1000 --listen IP:7000 --join TICKET \
    --data-directory DATA --history-directory HISTORY --join-seconds 380 --max-downtime-seconds 60 \
    --start-time T --load 610@3200 --convergence-seconds 130
lumen-bench check */summary-v1 --partition START:END:0-499 --destroyed 950-999 > report.txt
scripts/plot-timeline report.txt TITLE > plot.svg    # needs gnuplot
```

| Measure | Target | 100 machines, 4,000 peers | 1,000 machines, 40,000 peers |
|---|---|---|---|
| Violations | 0 | 0 | **58** |
| Saved records; lost | 0 lost | 188,519; 0 | 1,882,409; 0 |
| Saved writes/s | 300; 3,000 | 309 | 3,086 |
| Writes saved within 30 s: outside the partition; during it | 99.9% | 99.995%; 100% | 99.92%; 99.93% |
| Write p50, p99 outside the partition | 0.7 s, 1.5 s | 0.17 s, 0.45 s | 0.25 s, 1.31 s |
| Write p99 while 5% of the machines die | 3 s | 0.43 s | 0.59 s |
| Read p50, p99 outside the partition, record found | 0.6 s, 1.5 s | 0.16 s, 0.42 s | 0.22 s, 0.93 s |
| The same for `not_found` | 0.6 s, 1.5 s | 0.33 s, **2.3 s** | 0.42 s, **2.7 s** |
| Reads of saved records outside the partition; `not_found`; `unavailable` | | 54,629; 0; 2 | 532,849; 0; 13 |
| The same during it, where P3 permits both at under 10 minutes of age | | 5,022; 0; 69 | 63,850; 5; 935 |
| Catch-ups of returning and new peers outside the partition; p50, p99 | p99 3 s | 129; 0.95 s, maximum 3.2 s | 1,394; 1.1 s, **10.7 s** |
| Returns alone: all; before the partition | p99 3 s | | 1,042, p99 **9.1 s**; 717, p99 2.6 s |
| Until every peer has every record: from the end of the load; from the heal | 180 s | 16 s; 115 s | 76 s; 158 s |
| First peer to all complete, with joins spread over 400 s | 600 s | 405 s | 431 s |
| Idle peer after the load | 16 MiB, 0.4%, 1.5 kB/s | 4.5 MiB, 0.13%, 0.4 kB/s | 4.6 MiB, 0.16%, 0.7 kB/s |
| Complete machines per address: minimum; steady mean | 6; at most 26 | 12; 21.4 | 11; 22.3 |
| Use of the median core: under load; after the heal | | 28%; 44% | 45%; 63% |

![Latency, throughput and coverage of 40,000 real peers](images/scale-40000-real.svg)

There is also a plot for [4,000 peers](images/scale-4000-real.svg). Current reads wait less for dead holders than those of these runs.
At commit cecce89, on 100 machines of which 5 died, `not_found` took 0.33 s at p50 and 1.0 s at p99 over 1,728 reads.

On 1,000 machines:

- The partition and the heal each took 17 s to reach all machines. The tunnels of at least 10 machines lost links under load.
- The merge after the heal is the busiest time. For 30 s, the write p99 was 3 to 12 s, 1.5% of the writes were not saved, nearly all
  as `overloaded`, and catch-ups took up to 24 s.
- Two catch-ups each lacked one record. Both were under a second old and dated 238 s ahead, which P4 refuses where network time is
  over a minute slow.
- After the load, three machines sent 6 times the median number of datagrams. The cause is unknown.

### Violations at 40,000 peers

| Property | Count | Finding |
|---|---|---|
| RoundCost (P5) | 57 of 38,978 rounds | Manual rounds without records cost 16,077 to 25,594 B, which matches handshakes on stalled links. The run predates the probe in datagrams, with which a smaller [miss remains](../docs/guarantees.md#p5-agreement-is-cheap). |
| Durability (P1) | 1 of 5.6 million acknowledged replicas | An inspection lacked a record whose save another machine had timed 6 ms earlier. The next one, 5 s later, had it. System clocks that differ by 46 ms explain this, but they were not measured. That is within the 100 ms that the current checker allows. |

## Overload: real processes

The target is recovery within 30 s from 10 times the saturation rate. **It is missed: recovery took about 90 s.**
These machines saturate near 30 writes/s each. At commit 9926180, 100 of them ran 40 peers each, and 5 machines had failed.
The others were offered 300 writes/s each for 20 s, and then 3.2 for 80 s.

| Seconds after the overload | During it | 0 to 10 | 30 to 40 | 50 to 60 | 70 to 80 | 90 to 100 |
|---|---|---|---|---|---|---|
| Writes answered as saved | 19% | 50% | 90% | 97% | 99% | No writes |
| Write p99 | 63 s | 68 s | 39 s | 22 s | 2.6 s | |
| Read p99 | 47 s | 14 s | 13 s | 13 s | 6.1 s | 0.59 s |

Of all writes in the run, 53% were refused as `overloaded`, which is too few to prevent a backlog. The largest peer used 38 MiB, and all
peers converged within 53 s of the last write. The checker fails this run on Availability. The failed machines' histories are
missing, so it cannot judge the 2,649 saves that name one of their peers.

[Smaller rings on one host](#overload) meet the target. [The journal](overload.md#separate-machines) has further runs.

![Latency, throughput and coverage under overload](images/scale-overload-real.svg)

## One machine: real processes

```sh
lumen-bench faults --partitions --machine-count 100 --peer-count 10 --replication 12 --write-rate 75 \
    --churn-percent 20 --fault-percent 0 --idle-seconds 30 --load-seconds 240 --convergence-seconds 120
```

This starts 1,000 peers with `lumen cluster up`. The run is at commit 6e376a2, on loopback and 32 cores that other jobs shared.
Its faults exceed those of the targets: three partitions, 49 of 100 machine IDs killed at 72 s and restarted at 96 s, and two destroyed.

| Measure | Result |
|---|---|
| Violations; saved records | 0; 16,904 |
| Until all are complete | 42 s |
| Writes saved within 30 s, outside partitions | All 8,683 |
| Write p50, p99: before the faults; outside partitions | 0.02 s, 0.04 s; 0.02 s, 5.9 s |
| Read p50, p99: before the faults; outside partitions | Under 0.01 s, 0.02 s; 0.004 s, 3.6 s |
| Catch-up of 9 returns outside partitions: p50, maximum | 0.22 s, 3.2 s |
| Convergence after the heal: p50, maximum | 12 s, 18 s |
| Idle peer after the load | 8.2 MiB, 0.13% of a core, 0.7 kB/s sent |
| Complete machines per address: steady minimum, mean; minimum with half of the machines down | 13, 21.4; 3 |

![Latency, throughput and coverage of 1,000 real peers](images/scale-1000-real.svg)

The slow requests follow the restart of 490 peers at once, which saturates the host.

## Simulation of the whole peer

```sh
lumen-sim load --peers 1000 --load-seconds 660 --failure-seconds 30      # 10 CPU-minutes, 2 GB
OPTIONS='--capacity 75 --idle-seconds 40 --load-seconds 60 --failure-seconds 30'
lumen-sim load --peers 10000 --machines 250 --join-seconds 200 --jobs 4 $OPTIONS    # 36 CPU-minutes, 9 GB
lumen-sim load --peers 40000 --join-seconds 400 --jobs 12 $OPTIONS                  # 160 CPU-minutes, 34 GB
```

The peer and store code of commit 657d4fc run unchanged in virtual time, on home links with an 80 ms round trip. All peers join
through one ticket. They then take 0.075 writes/s and 0.025 reads/s each on average, with Zipf authors and keys, 20% churn per hour
and clocks up to 4 minutes off. After the load phase, 5% of the machines lose power, and 30 s later half of the machines are cut off.
Requests continue for another minute. After the last response, the partition heals and all stopped peers restart.

`--capacity 75` gives a machine of 40 peers one queue for 2,100 to 4,200 datagrams/s, sent plus received, like a one-core virtual
machine. With `--jobs` above 1, a seed does not replay its run.

| Measure | Target | 1,000 peers | 10,000 peers | 40,000 peers |
|---|---|---|---|---|
| Machines; writes/s | | 1,000; 75 | 250; 750 | 1,000; 3,000 |
| Violations; saved records | 0 | 0; 55,532 | 0; 110,107 | 0; 430,986 |
| Unsaved writes in the load phase | 0.1% | 1 of 49,128 | 2 of 44,721 | 3 of 178,582 |
| Write p50, p99 | 0.7 s, 1.5 s | 0.17 s, 0.41 s | 0.19 s, 0.55 s | 0.27 s, 0.97 s |
| Read p50, p99 | 0.6 s, 1.5 s | 0.17 s, 0.41 s | 0.18 s, 0.54 s | 0.26 s, 0.45 s |
| Write p99 while 5% of the machines die | 3 s | 0.42 s | 0.74 s | 0.86 s |
| Read p99 in those 30 s | | 0.81 s | 2.3 s | 2.3 s |
| Catch-up of 300 returns: p99, maximum | p99 3 s | 0.9 s, 11 s | 1.3 s, 10 s | 1.3 s, 11 s |
| During the partition: unsaved writes; unavailable reads | | 0%; 2.1% | 0.002%; 3.1% | 1.6%; 2.9% |
| Convergence after the heal | 180 s | 14 s | 42 s | 43 s |
| Join period; until all are complete | 600 s | 120 s; 121 s | 200 s; 202 s | 400 s; 402 s |
| Idle bytes sent | 1.5 kB/s | 0.18 kB/s | 0.19 kB/s | 0.20 kB/s |
| Complete holders from the end of the joins: minimum; idle mean | 6; at most 26 | 13; 22.4 | 12; 23.0 | 10; 22.6 |
| Datagrams/s per machine under load, sent plus received: median, maximum | | | 411, 861 | 344, 1,456 |

![Latency, throughput and coverage of 40,000 simulated peers](images/scale-40000-simulated.svg)

The load starts at 442 s, machines die at 502 s, and the partition lasts from 532 to 600 s. There are also plots for
[1,000](images/scale-1000-simulated.svg) and [10,000](images/scale-10000-simulated.svg) peers.

- At 40,000 peers, the busiest author takes about 200 writes/s. The write p99 is 2.3 s in the first 10 s of the load, and nearly
  all writes that fail during the partition belong to one author.
- With every datagram port blocked (`--peers 1000 --firewalled-percent 100 --failure-seconds 30`, commit 246abc0), there is no violation. Writes take
  0.33 s at p50 and 0.66 s at p99, and an idle peer sends 0.66 kB/s. Catch-up takes 0.9 s at p50, 1.7 s at p99 and at most 10 s.

| Left out | Consequence |
|---|---|
| CPU time other than per datagram; QUIC packets, congestion control, NAT, relays and HTTP | Datagram counts of streams are estimates. Recovery from overload needs real machines to judge. |
| A full archive | Stores start empty, and a returning peer was away for 20 s. |
| Long runs | Only the 1,000-peer run has records older than the 10 minutes of P3. These three runs never returned `not_found` for a saved record. Others did, up to 8 times, for younger records during the partition. |
| Writes after the heal | `--healed-seconds` adds them, and `--steps` multiplies the write rate. |
| Some inspections | Fsynced copies are inspected for every save at 1,000 peers, 1 in 100 at 10,000, and 1 in 1,600 at 40,000. Deletions are sampled every 1, 10 and 40 s. Every disk is inspected at the end. Coverage is sampled every 10 s, and counts the peers on both sides of a partition. |

The [slice model](membership-budget.md#slices-a-model-over-the-real-sizing-rules) has the data that slice changes move at full archive
size. It meets the target over 3 days, and misses it on the first.

## Single writes and reads

`lumen-bench requests` starts real peers with fsync in a network namespace, on home links with an 80 ms round trip. It sends
requests on schedule from Zipf-distributed authors and checks every result. It needs Linux and iproute2.

Here 80 peers share one core of a 32-core AMD EPYC virtual machine, which other jobs kept at a load average of 55 to 145. The link
shaper runs on other cores. An address has about 23 holders. A network this small needs few look-ups; [scale.md](../docs/scale.md) has
latencies that include them.

### Cost

```sh
lumen-bench requests --peers 80 --settling-seconds 90 --cores 0 write:30@0 write:30@6 absent:15@4
```

Ranges of 3 runs. Costs are those of all peers together, beyond their idle rates.

| Request | Datagrams | CPU | p50 | p99 |
|---|---|---|---|---|
| Write | 29 to 30 | 14 to 17 ms | 93 to 122 ms | 192 to 269 ms |
| Read of an absent record | 46 to 47 | 6.5 to 8.2 ms | 172 to 215 ms | 343 to 459 ms |
| Read of an existing record; one run, 120 peers on all cores | 2 | 1.1 ms | 83 ms | 173 ms |

These figures need a [datagram path](../docs/protocol/transport.md). Between peers without one, which includes every peer that
advertises a relay, requests use streams. The simulated network below then saves a third as many writes per second. On real
processes, only the [latency and datagrams](../docs/performance.md#membership) of that mode were measured.

### Under faults: simulation

Home links with an 80 ms round trip, and 20% churn per hour unless stated. The command prints a row for every 10 s.

```sh
cargo run --release -p lumen-sim --example fault_schedule -- OPTIONS
```

| Fault | Options | Result |
|---|---|---|
| 5% of the machines die (seeds 1 to 3) | `--peers 400 --machines 100 --write-rate 5 --read-rate 40 --seconds 100 50:power-loss:5` | Read p99, against a target of 1.5 s: found 0.41 to 0.48 s; `not_found` 1.07, **2.08** and 1.48 s. In the first 10 s after the failure, 4 to 11% of the misses exceed 1.5 s. |
| A second partition 25 s after a heal (seeds 1 and 2) | `--capacity 3000 --read-rate 10 --churn-percent 100 --seconds 340 30:partition:3 90:heal:0 115:one-way:8 175:heal:0` | Every miss is `not_found` again within 35 s of the last heal. |
| All machines lose power | `--churn-percent 150 --seconds 130 70:power-loss:16 79:start:0` | All peers are `complete` within 21 s of the restart. |
| The same, 50 s after 2 of 16 machines died | `--churn-percent 150 --seconds 240 20:power-loss:2 70:power-loss:16 79:start:2` | Within 131 s, because recorded holders are awaited for 2 minutes. |
| Half of the machines are cut off | `--peers 300 --machines 100 --read-rate 8 --write-rate 22 --seconds 90 20:partition:50` | A peer sends 17 datagrams/s for 30 s, against 4.2 before. |
| Only 5 of 60 machines survive | `--peers 600 --machines 60 --read-rate 0.5 --write-rate 0.5 --seconds 200 10:power-loss:55` | A machine of 10 peers peaks at 1,700 datagrams/s, sent plus received, while the slices grow. It is under 250 after 2 minutes. |

### Overload

```sh
lumen-bench requests --peers 80 --settling-seconds 40 --cores 0 write:10@0 write:20@6 write:15@96 write:30@1100 \
    write:10@6 write:10@6 write:10@6 write:30@6 kill:20@6
```

One run on real processes at commit 78c5c34; [4,000 peers on separate machines](#overload-real-processes) recover
more slowly. The core saturates near 100 writes/s.

| Step | Offered/s | Saved/s | `overloaded` | `pending` | p50 | p99 | Largest peer |
|---|---|---|---|---|---|---|---|
| Near saturation | 96 | 96 | 0 | 0 | 0.31 s | 2.0 s | 9 MiB |
| Overload, 30 s | 1,100 | 94.5 | 30,111 | 54 | 3.8 s | 21 s | 18 MiB |
| The next 10 s | 6 | 5.3 | 7 | 0 | 0.18 s | 4.7 s | 18 MiB |
| 10 to 20 s after it | 6 | 6 | 0 | 0 | 0.10 s | 0.24 s | 18 MiB |
| 5% of the peers killed | 6 | 6 | 0 | 0 | 0.11 s | 0.21 s | 18 MiB |

Saturated machines drop pushes, which gossip repairs afterward.

The simulation test `overload::tenfold_overload_is_refused_and_the_network_recovers_within_30_seconds` offers 300 writes/s for a
minute to 30 machines whose datagram limit allows about 30. Results of 8 seeds, as recorded in commit d359506:

| Datagram paths | Saved/s | `pending` | Refused later than 30 s after the overload |
|---|---|---|---|
| All | 21 to 25 | 0 | 0 |
| None | 7 to 8 | 0 | 0 |

#### Batches

Eight `lumen-bench machine --peer-count 20 --churn-percent 0 --load 10@16,20@2400,60@16` commands share 2 cores of a busy host, on
loopback and tmpfs. They fall behind and submit batches. Three runs on real processes at commit 9926180:

| Records `overloaded` | `pending` | Last refusal | Write p99, 20 to 30 s after the overload |
|---|---|---|---|
| 75% to 78% | 0 | Within 10 s of the overload's end | 0.12 to 0.25 s |

## With and without exchanges: real processes

```sh
lumen-bench requests --peers 160 write:30@0 write:20@12 read:20@12
```

160 peers at an 80 ms round trip, one run each. In the second column, an nftables rule in the benchmark's namespace
drops every [exchange](../docs/protocol/transport.md), so all requests use streams. Peers with a relay also use streams,
and pay for [NAT traversal](../docs/guides/operator.md#relays) in addition.

| Measure | Datagram ports open | Blocked |
|---|---|---|
| Datagrams per idle peer-second | 1.0 | 7.4 |
| Write: datagrams; p50, p99 | 31; 87 ms, 174 ms | 154; 254 ms, 417 ms |
| Read: datagrams; p50, p99 | 3.3; 165 ms, 171 ms | About 9, near the noise; 166 ms, 257 ms |
