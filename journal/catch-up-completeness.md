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
| Holders entered the view during the cross-check | Seed 301058 | The holders are listed again, up to 3 times. |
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

## Returns while machines die

```sh
lumen-sim load --peers 300 --machines 100 --join-seconds 20 --idle-seconds 60 --load-seconds 25 \
    --failure-seconds 30 --partition-seconds 0 --returns 60 --seed 1
```

The median return takes 0.8 s and the slowest 11.1 s. Each of the 4 passes over 3 s had found a record in its cross-check, and
waited for 3 to 7 silent holders. We tried counting silent machines per address, instead of holders per slice, and giving up on
them after 8 round trips if no address has 3. In a directed test with 4 dead peers on 2 machines, the return then took under 3 s.
In seeds 1 to 3 of the command, all 6 slow passes took exactly as long as before, so the change was dropped.

## Connections

Catch-up dialed every complete holder. It now dials 10 sources and compares root digests with the other holders by probes, which
need no connection. With 30 simulated holders, a join took 30 handshakes before; the test now allows 20. A probe that shows a
difference adds a round trip before the dial.

Afterward, 40 real `overnight` catch-ups on 100,000 records with 8 sources took a median of 0.79 s and at most 0.87 s, on a loaded
machine. They did not alternate with the earlier version.
