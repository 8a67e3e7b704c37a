# The round trips of a catch-up behind NAT

## Problem

In a home network, `overnight` had a p99 of 1.52 s against a target of 1.0, and `ordinary_week` 2.24 s against 1.2. Some sources finished 300 ms late
for no known reason. In the large cases, a peer behind a symmetric NAT or without UDP took 1.12 to 1.23 times as long as the all-public control.

A temporary patch logged every exchange, dial and check, and every 40 ms each sender's bytes, window, losses and route. Figures are from real processes on one
quiet 8-core virtual machine with seed 1, in series of 20 runs per small case and 3 per kind for `peak_week`, unless they say simulated. The series
did not alternate, and other commits lay between them. So a gain of one change is read from the step that it affects in the traces.

## The roofline

A direct round trip takes 80 ms and a forwarded one 160 ms. The steps are for a port-restricted peer, by arithmetic from the protocol.

| Step | `overnight` | `ordinary_week` | Why |
|---|--:|--:|---|
| Process start, until the first request | 0.02 s | 0.02 s | The store opens during the next two steps. |
| A stored contact names the nearest public peers | 0.08 | 0.08 | Without UDP, a TCP handshake precedes each new public peer. |
| The view | 0.08 to 0.16 | 0.08 to 0.16 | Its 8 kB exceed what an unvalidated address may receive. |
| Dials | 0 | 0.16 | Public sources are dialed during the view. The others are known only from it. |
| Discovery, until the first records | 0.16 | 0.16 | |
| The remaining windows | 0.08 | 0.2 | 100 kB from one source; 1.4 MB from about 6 |
| The checks | 0.16 | 0.16 | Some holder is always forwarded, or not yet contacted. |
| **Sum** | **0.58 to 0.66 s** | **0.86 to 0.94 s** | |

Verification and fsync add about 0.05 and 0.1 s. A check that finds a record takes 3 round trips instead of 1, which adds 0.33 s if its holder is forwarded.

## Causes and changes

| Cause | Evidence | Change | Its gain |
|---|---|---|---|
| All units went to the first public source, and moved only after its first batch | Moves came 230 ms after the start | A forecast of each source's delivery time, from the counts in the first responses | Moves come after 80 to 100 ms, and the other sources start when they connect: about 65 ms in `ordinary_week` |
| Forwarded sources got as many units as direct ones | They finished 190 to 350 ms later | The forecast knows each route. An [earlier attempt](home-network.md#catch-ups-scheduling) failed because it used the round-trip time, which is 160 ms after any handshake through an introducer. | With the two rows around it, the transfer of `ordinary_week` fell from 0.98 to 1.05 s to 0.59 to 0.69 s |
| The second congestion window was hardly larger than the first | 77 kB, then 85 kB. The first leaves as a burst, whose own queue looked like congestion. | It doubles up to the rate of its acknowledgements | 152 kB; one round trip for 200 kB |
| **The unexplained late sources** were the former neighbors | 3 of 7 sources were forwarded where 1 has a symmetric NAT. The request to a stored address had used up the attempt at hole punching, and its retransmission put the old address back. | A new address restarts hole punching, and a retransmission replaces none | 1 of 7 is forwarded |
| A quarter of the checks found a record | The returning peer's network time was 2 or 4 minutes slow in 19 of 40 runs, so the transfer left out the newest timestamps | It is confirmed before the transfer, and the predialed peers are pinged for samples | 80 to 160 ms of waiting in place of 350 ms; with the pings, usually neither |
| A dead source delayed the checks | 260 to 380 ms instead of 175 | Its unanswered dial counts toward its being late | 120 ms in `overnight` |
| A dead public source was the introducer of other holders | Their checks took 563 ms | An introducer with an unanswered dial comes last | Only tested in memory: 160 instead of 560 ms |
| A peer without UDP waited 150 ms at each start | | A flag file, and TCP at once | The neighborhood is known after 0.21 to 0.28 s instead of 0.28 to 0.35, from the start of the API |
| Two sources shared the uplink of a public source | Each got 0.25 MB/s | A download compares the forwarders again every 64 KiB | Not measured alone; about 2 of 7 move |
| The downlink idled while the last units restarted | 0.5 s per wave | A source counts as idle shortly before its last round ends | `peak_week`, alternately: symmetric 7.22 to 7.57 s against 7.66 to 7.97; port-restricted 6.55 to 6.73 against 6.60 to 6.99 |
| When the first of 8 sources finished, the others looked stalled | Simulated: 5 preemptions at once | The longer threshold applies from 5 sources | Simulated, 5 seeds with a slow source: 4.7 to 5.0 s against 4.8 to 5.9 |

## What failed

| Attempt | Result |
|---|---|
| Rebalancing with a forecast that lacked the units waiting for a dial | A unit moved back and forth without end: 900 times in a real run, and forever in the simulator. A unit now moves only after its response. |
| Moving any active connection to the less loaded introducer at once | With the outdated address above, checks moved to a dead introducer and took up to 1.1 s. Only downloads move now, once the other introducer has answered. |
| Idle sources early, with a lower threshold for preemption | A cascade of 8 to 10 preemptions on a full downlink: 8.3 s against 8.0 to 8.7. A unit is now preempted only if it would outlast the downlink's time for all units. |
| Each source's measured rate, relative to the fastest | Simulated: 67 MB for 48 MB of records, and 6.2 s against 4.9. On a full downlink, rates are shares and not capacities. Only a source under half of the median counts as slow now. |
| A failed source's penalty as one more transfer time | That is 2 ms in a small difference, so mocks that never finish got the same units again, and a fault test failed. A penalty is now a whole round, and sources that have finished a unit are preferred after any failure. |
| The guess that the checks found records because a reset moved their cutoff | Wrong; it was the clock. |
| Benchmarking with the data directories on tmpfs | Some first runs stalled for 0.5 s in the transfer. It did not recur on a disk. |

## Not built

| Option | Would save | Why not |
|---|---|---|
| Padding the request for the view to 8 packets | 80 ms in about half of the runs | It adds 3% to the bytes of `overnight`. |
| Asking the stored contact itself for the view | The same, and a TCP handshake | It helps only where one view is the whole ring, as in the benchmark. |
| The process start as the cutoff of the checks | Nearly all checks that find a record | It changes what `complete` promises for a range that joins the slice. |
| Comparing a holder's first digest with the records that other checks have fetched | 240 ms of such a check | It helps only if a direct holder has the record too, and adds a second proof of equality. |
| Several TCP connections to each forwarder | About 0.3 s of TCP's slow start | They would reorder QUIC's packets. |

## What limits the p99 now

- **A record in flight at the start.** A holder leaves out what arrived after the cutoff, but learns of the cutoff 40 to 80 ms late, and lists an arrival before
  its fsync. At 1.5 writes/s, about one run in ten therefore has a check that fetches a record.
- **TCP's slow start.** Without UDP, `ordinary_week` arrives over about 5 new connections that start at 14 kB each, and QUIC takes their queue for congestion. The transfer takes 1 s.
- **The start of a forwarded transfer.** Windows grow at half the speed, which costs a large case about 0.7 s, or a tenth of `peak_week`.

## Result

[The manual](../docs/performance.md#catch-up) has the times of f717411, which had the early audit (4cf9f6b, since reverted) and lacked the later change to retried checks. They are from a short series on a shared machine with tmpfs. The series of 300 runs was not repeated.
Before these changes and [the columns](batch-columns.md), it gave these medians and p99s on idle machines with disks: `overnight` 0.80 and 1.52 s, `ordinary_week` 1.42 and 2.24 s,
`peak_week` 8.59 and 11.78 s (308 runs each), and `empty_disk` 15.35 and 19.01 s (239 runs). The two series did not alternate.

## The checks in a larger network

With 1,000 peers [the checks took 750 ms](full-stores.md#a-return-after-a-week). 100 real peers on one host, with 8 writes/s, reproduced that: a median of 660 ms in 24 returns.
Three traces show the causes.

- **Writes in flight.** A quarter to over a half of the 32 to 39 holders differed, although few such rounds fetched a record. A forwarded holder without a connection
  then costs a probe and 2 or 3 round trips of a short round, at up to 160 ms each, and the slowest holder ends the catch-up.
- **Permits.** The load controller starts 32 checks at once. The others start 80 ms later.

Skipping the probe for a complete holder gave a median of 492 ms (24 returns; one run each, not alternated). **It was not kept**: with it, the test of full holders exceeded
its byte limit, and the test of holders that offer more than they declared exceeded its time limit.

One return in each of the two runs took over 6.5 s. In the first run, 5.3 s of that was joining; it was not traced.

## Reads

A read asked a random holder, which is behind NAT in four cases of five, and hedged after the 400 ms of a dial that it no longer makes. A miss then waited for a fresh look-up
before it asked the others. Now the first holder needs no forwarder if possible, the hedge follows after 200 or 300 ms, and the cached holders are asked during the look-up.
The three were measured together. With 1,000 simulated peers and about 4,900 reads, misses included, the p99 fell from 0.77 to 0.64 s (one run each, with other changes between them).
[The manual](../docs/performance.md#single-requests) has the latencies of real processes.
