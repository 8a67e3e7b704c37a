# The scale figures of release 0.2.0

These runs had no voters, and an emulation that [took half of each core](emulation-cost.md). [rehearsal](rehearsal.md) and [full-stores](full-stores.md) explain them; [the manual](../docs/scale.md) has the present figures.
Each is one run of real processes on one-core virtual machines, in the home network. `--bundle-packets` no longer exists.

## 2,000 peers under churn

50 machines run 40 peers each, which join at 20 per second through the founder's ticket.

```sh
lumen-bench machine ... --bundle-packets 16 --join-seconds 100 --churn-percent 60 --max-downtime-seconds 60 --load 150@160 --convergence-seconds 120
```

| Measure | Target | No relay | `--relays 1`, on a founder's machine with 4 cores |
|---|---|---|---|
| From the last start until all are `complete` | 60 s | Under 7 s | Under 6 s |
| Valid writes saved in time, of 23,902 | 99.9% | 100% | 100% |
| Write p50, p99 | 0.25, 0.6 s | **0.26, 0.64 s** | **0.26, 0.64 s** |
| Read p50, p99 | p99 0.6 s | 0.26, **0.65 s** | 0.26, **0.64 s** |
| Largest of about 2,070 rounds in agreement | 16 kB | 5.7 kB | 3.9 kB |
| Idle traffic sent: mean, public peers' mean | 1, 5 kB/s | 0.7, 1.7 kB/s | 0.8, 2.0 kB/s |
| Violations | 0 | 0 | 0 |

With the relay, 1 of 67 catch-ups lacked 3 records that were dated almost 4 minutes ahead. They were probably beyond the timestamp limit of the new peer's first network time.

## Capacity

Machines run 40 peers each: 100 in the home network, and 50 with `--all-public`. The write rate rises in steps of 20 s.

| Measure | Target | Roofline | Home network | All public |
|---|---|---|---|---|
| Datagrams per write: 3 periods of `lumen-bench requests --peers 160` on one host | 15 | 16 for 21 holders | **44 to 51** | **28 to 32** |
| Writes/s that a saturated machine saves | 60 | 65 to 130, at 16 datagrams | **23 to 27** | **48 to 50** |
| Write p99 at 20 writes/s per machine | | | 7.7 s | 0.42 s |
| 4,000 peers start within 40 s from one ticket: from the first start until all are `complete` | 60 s | 40 s | 53 s | |

## Overload

The same 100 machines were offered 300 writes/s each for 20 s. The target is recovery within 15 s. **After 80 s, only 83% of the normal load was saved.**
The overload left 144,000 writes pending: [admission](../docs/guarantees.md#limits-of-the-design) allows each of the 40 peers a backlog. The run ended 2 minutes after it, before
the network had saved and spread them all, so the checker fails it. With 10 peers per machine, an earlier build recovered in **30 s**.

## Full stores: real processes

100 machines run 10 peers each, with 970,000 records per peer and 17 copies of each. They take 300 writes/s and 100 reads/s.
The build predates several changes to growth, admission and membership.

```sh
lumen-bench machine ... --peer-count 10 --archive-records 58000000 --join-seconds 50 --settling-seconds 70 --loading-seconds 470 \
    --load 590@300,20@30000,810@300 --convergence-seconds 120 --bundle-packets 16 --returns 30:330:300 --outage 340:9999:95-99 \
    --returns 341:401:60 --returns 470:470:300 --partition 690:1290:0-47 --returns 1291:1411:120
```

| Measure | Target | Roofline, by arithmetic | Measured |
|---|---|---|---|
| 300 returns that lack 10,000 records: p50, p99 | p99 2 s | 1.1 s: 8 round trips and 0.5 s of the one core | 2.1 s, **3.6 s** |
| 55 returns while 5% of the machines die: p50, maximum | p99 4 s | The same | 2.0 s, **14 s**; the others under 4 s |
| 114 returns in the 2 minutes after a heal: p50, p99 | p99 4 s | The same | 2.2 s, **9.0 s**; all from 10 s on under 4 s |
| 290 peers return at once: p50, p99 | 1.5 times the roofline | 4 s: 3 returns per core, and their sources | **33 s, 59 s** |
| The write p99 meanwhile; before | At most double | | **14 s**; 0.6 s |
| Sync bytes of a 10-minute partition into halves and its heal | 0.5 GB, if every range keeps 6 holders | 0.18 GB of missed records | **11 GB**. Ranges fell below 6 holders, and slices grew by about 55 million records. |
| Wrong answers in 135,000 reads and 3,429 inspections of the archive; lost records of 460,319 | 0; 0 | | 0; 0 |

The checker fails the run on Availability, because it counts the writes that the deliberate overload had refused. Outside that minute and the partition, 26 writes were late.
[The journal](full-stores.md) has where the time goes.
