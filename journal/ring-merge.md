# Partitions and ring merges

## Problem

On 100 one-core machines with 40 peers each, a one-minute even partition and its heal saturated every machine for 3 minutes, and
no holder was complete for 110 s. Such a machine sends about 37 datagrams per peer-second. A merge started an epoch: it reset
every chunk, voided running writes, refreshed the routing table and renewed a day of rechecks.

Figures are simulated, one run each, in datagrams per peer-second:

```sh
lumen-sim load --peers 300 --machines 100 --capacity 100 --unlimited-formation --join-seconds 20 \
    --idle-seconds 60 --load-seconds 10 --returns 0 --healed-seconds 60
```

Transport, membership and writes changed during this work, so only the figures within one table or sentence compare. A temporary
switch selected their variants in one build.

## What a merge must suspend

Acknowledging a write or a handoff needs only an fsync. A catch-up cross-checks the holders of both rings. So chunks stay complete
(70b2d33). Two things can give a wrong `not_found`, and wait for rounds with the other ring: confirming absence, and withdrawing a
range whose records no remaining holder has. Without the second guard, both small-group tests in `ring_merge.rs` fail.

| Minute after the heal, at ef8c721 | Rounds on a stream, per peer | Agreeing probes | Sync datagrams | All datagrams |
|---|---|---|---|---|
| Every holder from the other ring, with a pause | 3.4 | 25.8 | 2.2 | 10.0 |
| 2 holders, with a pause of 4 s after a download | 1.9 | 6.2 | 1.3 | 9.0 |
| 2 holders (chosen) | 2.2 | 5.9 | 1.4 | 8.8 |

Asking every holder is affordable with probes, but costs a dial each without a datagram path, and one stalled holder would block
it. One holder instead of two saved 0.2 in an earlier build, which does not pay for relying on it. Starting over 5 to 30 s instead of
2 to 6 s saved under 0.1. Transitive evidence was not built: a peer that has not yet noticed the merge would pass as reconciled.

## The wrong guess: that sync was the cost

With the reset gone, the simulated network still collapsed at the heal, and some queues were still seconds long 15 minutes later.
Sync sent 1.7 of 58 datagrams. There were three more causes, besides membership's missing backoff.

| Cause | Change | By itself, in the minute after the heal |
|---|---|---|
| Each ring's tombstones rejected the other's records, so every peer was suspected and signed a refutation: two more floods. | An unsuspected entry replaces a tombstone older than 10 s (012a71d). | Membership 11.6 to 2.6, without a capacity limit |
| Those suspicions made addresses look as if they lacked a write quorum, and slices grew. | Suspicions do not count around a merge (0e20652). | Mean coverage had jumped from 23.9 to 26.4, with 22 sync handshakes per peer in 2 minutes. Afterwards 7 in the first minute. |
| Our own regression: without an epoch, authors kept their cached holders and pushed to one ring only. Gossip repairs were still rising 50 s after the heal. | A merge clears the cache (ef8c721). | Gossip rounds on a stream 4.2 to 0.6 per peer; membership pacing landed in between. |

Pausing gossip for 30 s after a merge seemed to help (sync 2.8 to 2.1), but only hid the stale cache. Not pushing the arrivals,
together with fewer probes for other rings, lowered membership from 2.6 to 2.0. Only the omission of probes during a merge was kept,
because the rest slows the merge.

A rule once ignored short separations within 10 minutes of a merge, since each false merge cost an epoch. It also hid the real heal
from a small group that had just merged internally. A false merge now costs a few probes, so the rule is gone (6c8c5f0).

## Growth

An even partition doubles every required length, but leaves about 11 holders per address. The grace period now follows the coverage
of the missing addresses.

| Partition of 120 s | Datagrams during it | Sync handshakes per peer | Datagrams in the minute after |
|---|---|---|---|
| 30 s at any coverage of 4 or more | 14.9 | 10.6 | 13.6 |
| 5 to 10 minutes at a coverage of 6 or more | 9.4 | 0.6 | 9.1 |

Outside partitions, waiting at 8 machines lowered the slice model's minimum coverage from 9 to 7. The threshold there is 10, which
gives 8. Never growing while coverage suffices would break the rule that the 12 nearest machines cover an address. That rule was
[later relaxed](slice-hysteresis.md#growing-only-where-holders-are-missing).

## Rechecks and gossip

A record on 8 machines is in slices or pending handoff, which is all that P2 needs, so a merge renews only the records that stayed
below that. A restart renewed the whole day only because the schedule is in memory; a stored checkpoint now limits that to about
the last 15 minutes. At the peak rate that is 70 records instead of 6,500 (arithmetic). The price: a restarted author no longer restores
an older record after all of its 7 or more other copies were lost. One record that stays below 8 machines holds back the
checkpoint.

That reasoning missed an author that leaves a partition alone: the other 7 copies stay behind, and 5 of 20 simulated records were
then wrongly `not_found`. Saves in a suspected partition are now always deferred. For an unsuspected one, a start, epoch or merge
checks one earlier save and renews the day only if it is missing. The sample could miss an author whose latest saves were elsewhere, so
an [audit](author-audit.md) replaced it.

Idle gossip runs every 40 s instead of 20 s, and an agreeing round is one short request (d7fa65b). It now costs 7 datagrams per
peer-minute and no handshake. Over the same 60 campaign seeds, the median convergence time rose from 7 to 11 s.

Recomputing the slice and its holder set took 10.9% of the CPU of a simulated run with 120 peers, 30 returns and a partition. Doing so
once a second instead of four times, while the slice is settled, gives 7.0% (118900d).

## Real machines

With the transport, membership and write changes together (9f0f2cd, one run), the 100 machines converged 28 s after the heal instead of
233 s, and coverage stayed at 13 or more. That run's writes ended at the heal, so it does not measure write latency during a merge.

## Not solved

Both cases recover by themselves within a minute.

- **A heal after 28 s** meets young tombstones, so the refutations still flood: 22.5 datagrams, and a write p50 of 4 to 6 s for 20 s
  (ef8c721).
- **A heal after 700 s** transfers the missed records without pacing: 20.6 datagrams, of which 9.9 are sync, and a write p50 of up to
  2.8 s (dcb0853).
