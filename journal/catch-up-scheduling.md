# Dividing catch-up among sources

One home uplink is a fifth of a downlink, so catch-up needs many sources, and any of them can be slow or dead. The size of
the difference is unknown in advance: 500 records are bound by round trips, 500,000 by the downlink.

Real figures are from `lumen-bench catch-up` on a machine with a load average of 35 to 200. Simulated ones are virtual time.

## Options

| Option | Verdict |
|---|---|
| A queue of many small units, a few per source at a time | Not built. A small difference would pay a round of discovery per wave. |
| Shortening a running round's range, so that an idle source takes the rest without a restart | Not built. Records would have to be sent in address order, which is a random read per record on a source with a cold disk. Log order lets reads merge. |
| 8 to 17 units, all at once; a slow unit is canceled and reconciled again in parts | Chosen. It needs no extra message or persisted state, and the same path resumes after a crash. A preemption wastes the bytes in flight, but no record is stored twice. |

The first version already met the four time targets (journal/baseline.md). All later faults were in deciding when to preempt.

## When to preempt

1. **A stall is a long wait for a frame.** Wrong. On a full downlink a frame takes seconds, and the simulator showed 7
   units canceled at one instant, most of them healthy. With one slow and one dying source, 49 MB of records cost 63.0 MB and 6.1 s.
2. **A stall is a connection without bytes** (63e9356): 59.3 MB and 6.0 s. The undisturbed run went the other way with this
   seed, from 52.2 MB and 4.8 s to 55.6 MB and 5.3 s. The simulated link is one queue with large bursts; on emulated packet
   links the wire ratio is 0.44 against 0.42 on loopback, loss included. A four times higher threshold while 8 sources are
   active later cut the simulated maximum over 16 seeds from 6.0 s to 5.3 s. On real processes it gained nothing undisturbed
   (median 8.44 s against 8.35 s), and a dying source took 8.65 to 9.15 s against 8.28 and 8.38 s. With a dying source,
   `ordinary_week` took 0.85 to 0.94 s against 0.92 and 1.51 s. These runs did not alternate, and other commits lay between them.
3. **Stragglers** (d05cbc7). A unit of `ordinary_week` is two batches, too few for a rate estimate, so a 20 times slower source
   was never preempted. Comparing a unit's age with the finished units gave, alternately on real processes, 1.44, 1.31 and
   1.39 s against 2.90, 2.63 and 2.81 s. The wire ratio rose from 0.525 to 0.544.
4. **The download limit** (d05cbc7, 8eee793). The peer's own throttle made every source look stalled. Simulated at 200 kB/s,
   6.7 MB of records cost 22 MB, and at 20 kB/s no batch ever finished within the round's deadline. Suspending preemption for
   up to 5 s after a burst did not help, because the limiter repays bursts for up to 30 s. With 30 s, one round per
   100 kB/s, and a deadline that waits for a slow frame, 12.3 MB cost 12.6 MB and 71 s.

5. **Slow sources** (0d010bb). With a 20 times slower source and 50 writes/s, `peak_week` took 9.4, 11.9, 12.3 and 17.6 s. Traces showed two faults.
   The slow unit went whole to the first idle source. The slow source was then idle, so a healthy unit was preempted and half given to it.
   Now its unit is split into 8 parts, and it is the last choice for any work: 8.0, 8.3 and 8.4 s. These runs were on a quiet machine
   and did not alternate; the first four had delay targets of 20 and 35 ms (source-latency.md).
   At a load average above 200, two more runs took 12.8 and 26.9 s. In the second, the slow source had been preempted as stalled, so it was not marked,
   and it held a later part for 18 s. 5ed0f51 marks stalled sources too; six later runs on reserved cores took 7.94 to 8.18 s, and none was repeated at that load.

## The slow run at 10 million records

One `ordinary_week` took 5.4 s against 1.3 to 1.7 s. Nine traced runs of 3b1b30a gave one of 3.1 s and one of 5.3 s. The first guess, a discovery that
lists a whole unit, was wrong: the 3.1 s run had the usual 58 kB of discovery, and none of 1,200 in-process rounds of that shape exceeded 4.1 kB.
That run carried 4.8 MB of other traffic. In the slower one the returning peer uploaded over 6 MB, its rounds with the author of the corpus stalled,
and it was serving that author's write streams when the previous run ended.

The inferred cause is the author's recheck. The benchmark writes all 10 million records through one peer, which rechecks them because there are
fewer than 8 machines. It can choose the returning peer as coordinator, and write streams outrank sync. `lumen-bench pair` has no such author,
and its runs at 11 million records differ by under 7%.

Since that recheck uses [rounds](author-audit.md), 6 runs took 1.21 to 1.65 s. Nine more, at a load average above 100, took 1.7 to 4.6 s with the same
median wire ratio. Those runs did not alternate with the old version, and 6 are too few to exclude an outlier that came in 3 of 12.

## What `complete` means

A write is saved once 3 holders have it, and its push to the others can be late or lost. One round with one complete source
can therefore miss it. Asking holders for their recent IDs fails after a burst of writes, when the list is as large as the burst.
So catch-up ends with one round per holder. When they agree it costs one round trip: 90 ms measured at 80 ms. The rounds leave out
only what arrived after catch-up began, and offer IDs first, so ten holders do not each send the same record.

The first version treated every late dial as an offline holder. On saturated one-core machines, 4 of 15 returning peers then reported
`complete` with 1 to 7 saved records missing. The cause was inferred from the code, not reproduced there. Since d05cbc7 a dial is
abandoned early only if the peer is not saturated and a third of the holders have answered. Waiting for every dial would add
10 s whenever three listed neighbors are dead. A write whose holders are all offline, stalled or below `complete` still
arrives only by gossip.

## Offers

Full rounds first sent records without offering IDs. Two peers that recovered from each other at once then received 23,697
of 30,000 records twice. Now only catch-up's transfer skips offers, because its units have one source each. An offer costs
16 B per record and one round trip.

## Gossip

Cycles are 20 s apart, and 3 s after a transfer. With push disabled, 40 simulated peers converged in 28 to 44 s. Other
intervals were not tried.
