# What `complete` proves

## Problem

In [real fault runs](final-check.md), 4 of 206 returning peers reported `complete` while lacking 1 to 20 records saved before
their start. Those histories do not show why. So the simulator now copies a peer's index at the instant at which a range first
becomes `complete`, and the checker judges it. At `3b1b30a`, 7 of the 270 seeds from 300000 failed.

## Causes

The first guess was that the source and the cross-checked holders were all stale. It was half right: the holders with the record
were known and online, but were not asked, or their refusal counted as an answer. Which cause hit the four real peers is unknown.

| Cause | Found by | Fix |
|---|---|---|
| A holder below `complete` was left out, or refused the round and was skipped. After a merge or a power loss, that can be all 3 replicas. | Seed 300055, which skipped 11 of 22 checks | Every holder answers, in any state. The round only pulls, so it does not repeat that holder's catch-up. |
| The peer's network time was slow, so rounds left out records dated ahead | Seeds with skewed clocks: the only misses outside partitions | [One median for the whole view](network-time.md) |
| Holders entered the view during the cross-check | Seed 301058 | The holders are listed again, at first [up to 3 times](#a-limit-that-counted-as-success). |
| Any full round with one complete holder, such as `lumen sync`, completed a range | Reading | Only catch-up and recovery do. |
| Slow dials were abandoned once a third of the holders had answered | Reading | Not if the cross-check has found a record, which shows that pushes are being lost. |
| Holders with a round trip of 2 s ran into the 5 s limit on rounds without a record | The test for the previous row | The limit grows by 8 round trips. |
| A busy holder was skipped after 3 s | Reading; no directed test | It is retried for 60 s. |

The fixes were measured only together, and with other commits. Seeds 300000 to 300099 had 5 failures before, and none after
the first two rows, the slow dials and the busy holders.

## What remains

A dead holder cannot be told from a slow one. Waiting for every dial would add 10 s whenever three listed neighbors have just died,
against a target of 2 s. So a record is still missed if all its holders are silent for 8 round trips plus 300 ms while all the
others agree and this peer is not saturated. Gossip then fetches it.

The first predicate took all peers on one side of a partition for reachable. Two seeds refuted that before it was committed. In
823569, new peers with tickets for the other side formed a third ring. In 301042, a peer restarted at the heal and joined the
other side's ring first. Around a partition, a replica therefore counts only if the peer lists it as a neighbor.

## A limit that counted as success

At 658a032, seed 5000163 was the only failure in 20,000. A peer restarted at a heal with a stale slice of three quarters of the ring.
Its view grew from 66 to 107 neighbors in 0.7 s, so each of the 4 listings had new holders. All 4 peers with the record entered the
view during the last one. The loop then ended as if it had found nothing left to check.

The seed's other suspect turned out not to be its cause, but was a fault too: a holder counted as checked by its ID, although only
the slice that it advertised at that time had been compared. One rule covers both. The ranges complete only directly after a
listing in which no neighbor advertises an unchecked address. Each case has a test in `late_holders.rs` that failed before.

| Option | Decision |
|---|---|
| Only raise the limit | Not built: the same fault, less often |
| No limit | Not built: the pass would keep its initial ranges while the slice shrinks |
| Repeat the pass after 8 listings | Chosen. In seeds 5100000 to 5100059, 4 of 4,946 cross-checks reached the limit. |
| Check each extension of a slice by itself | Not built: one holder that keeps extending its slice could prevent `complete` |
| A holder's second check covers all remaining ranges | Chosen. A cross-check is served outside the slice too. |

With the command of the next section, seeds 1 and 2 had median returns of 0.91 and 0.81 s before and 0.81 s after, and maximums of
7.4 and 6.1 s before and 7.5 and 6.1 s after. A ring of 2,000 peers that join within 20 s formed in 21 s before and 22 s after.

## Rounds that agreed on too small a scope

At 670f0f1, seed 7001669 was the only failure in 10,000. No replica was skipped. A record was saved 0.3 s before a peer started,
the transfer's source lacked it, and its push reached the peer as the cross-check began. The fsync failed. A record is listed as a
recent arrival before its append, so a temporary log line showed 17 snapshots that excluded it although the store lacked it.

"It arrived after the catch-up began, so it was not saved earlier" holds only at the record's replicas, and not at the returning
peer. So each of the three bounds on a round's scope was compared with the promise:

| Bound | Finding | Rule |
|---|---|---|
| Excluded arrivals | The seed. A slow disk has the same effect as a failing one. | In every round, a side excludes only records in its own snapshot. |
| Timestamps | By reading: a restarted replica uses its own clock until it has 2 samples. If that is slow, its admission limit hides records, and it counts as reconciled. | The responder of a cross-check only sends, so its limit does not apply. |
| Addresses | The responder already served addresses outside its slice. | Unchanged |

Three tests in `catch_up.rs` failed before: with a failing fsync, a disk latency of 2 s, and replicas whose clocks are an hour slow.

| Option not built | Reason |
|---|---|
| Remove an arrival when its append fails | It misses the slow disk. |
| List an arrival after its append | A snapshot could hold a record that is not listed yet, so more digests would differ under load. |
| No exclusions by the initiator of a cross-check | Under load, probes would differ and cause dials. |
| Count a holder with a low time bound as skipped | With all 3 replicas skipped, the range still completes. |

A third case was found by reading. An arrival's age was monotonic time, which stops in a suspend. A replica that was suspended
within 3 s of an arrival could therefore exclude that record for up to 3 s after it resumed. An arrival is now recent only by both the
monotonic and the wall clock. A forward clock step then costs at most 3 s of exclusions. Only a unit test covers this, because
a simulated suspend stops neither clock.

## Returns while machines die

```sh
lumen-sim load --peers 300 --machines 100 --join-seconds 20 --idle-seconds 60 --load-seconds 25 \
    --failure-seconds 30 --partition-seconds 0 --returns 60 --seed 1
```

The median return takes 0.8 s and the slowest 11.1 s. Each of the 4 passes over 3 s had found a record in its cross-check, and
waited for 3 to 7 silent holders. We tried counting silent machines per address, instead of holders per slice, and giving up on
them after 8 round trips if no address has 3. In a directed test with 4 dead peers on 2 machines, the return then took under 3 s.
In seeds 1 to 3 of the command, all 6 slow passes took exactly as long as before, so the change was dropped.

Two later changes each remove one cause of waiting, without skipping a holder that the promise needs.

| Version | Seed 1: passes over 3 s | Slowest return |
|---|---|---|
| f8203e3 | 5 | 11.1 s |
| The count per address again (3e3b372) | 4 | 10.8 s |
| A found record counts only while the transfer's source still lacks it (246abc0) | 4 | 7.8 s |

Finding a record was meant to show that pushes are being lost. But under load about half of the cross-checks find one, usually because its push is
still in flight. Once the source has it, a catch-up that began at that moment would find nothing and abandon the same dials. A probe of the source
could not show that, because new writes keep the digests different, so the source is asked for the IDs. Giving up on holders that
membership suspects was not built: it would shorten the time in which a live replica must answer.

Seeds 2 and 3 then had maximums of 6.1 and 1.1 s. No slow pass waits because of a found record any more. The remaining 5 of 180 fit the 5 s stall timeout of holders that
die while connected, which stays: such a holder may be a replica with a slow disk.

## Blocked datagram ports

With `--peers 1000 --firewalled-percent 100 --failure-seconds 30`, returns took 2.71 s at p50 and 10.0 s at p99. The guess was one
10 s timeout. That was only the tail, the dial above. The median was two 1 s timeouts: an exchange fell back to a stream after
1.6 s, so the clock pings after discovery and before the cross-check expired first. Since d4bb4a6, a peer that has received no datagram at all
falls back after 2 round trips. At 300 peers, the median went from 2.71 to 0.91 s and the maximum stayed at 10 s. With 246abc0 too, the
1,000 peers have p50 0.91 s, p99 1.71 s and a maximum of 10.1 s, in which a found record never reached the source.

## Records that only the returning peer has

With 10,000 differing records per side, catch-up took 4.2 and 4.4 s on a loaded machine, and 73 B of discovery per record against the usual 5.
The transfer uploads each record to one source, so the cross-check discovered them again with every other holder. Withholding the upload would
have delayed what may be a last copy, and a reduced index per holder would copy most of its leaves. Instead a probe subtracts the uploaded records
from the root hash (2066ad6): equality then proves that the holder has nothing more. On reserved cores that case took 1.36 s. With 20,000 and 41,000
it took 4.1 and 5.7 s, at a median of 40 B per record over the three runs, so some probes still differed; why was not traced.

## Connections

Catch-up dialed every complete holder. It now dials 10 sources and compares root digests with the other holders by probes, which
need no connection. With 30 simulated holders, a join took 30 handshakes before; the test now allows 20. A probe that shows a
difference adds a round trip before the dial.

Afterward, 40 real `overnight` catch-ups on 100,000 records with 8 sources took a median of 0.79 s and at most 0.87 s, on a loaded
machine. They did not alternate with the earlier version.
