# Concurrent steps in a listing, and repeated filters

## Problem

A page ran its steps one after another, about two per peer. `lumen export` ran 12 pages at once, and Python one. The figures of 200 peers extrapolated to
1 hour for an author and 12 hours for a filter among 40,000. The target is 10 s among 1,000 peers, and 5 minutes among 40,000.

## Result

**Simulation only**: virtual time, home links with NATs, no churn, 100 records per peer, one seed and one run each. Processor and disk time are not modeled. Every result was exact.
No real processes were timed for this change. The client requests one page at a time, except in the last row.

| Query | 60 peers, before | After | 300 peers, before | After | 1,000 peers, after |
|---|---|---|---|---|---|
| Author, 100 records | 9.8 s | 0.9 s | 56.9 s | 1.8 s | 2.1 s |
| Filter, 1% | 8.5 s | 1.0 s | 55.9 s | 2.0 s | 2.7 s |
| Cursor, 100 new records | 9.3 s | 1.2 s | 58.4 s | 2.1 s | 2.1 s |
| Everything | 9.2 s | 4.0 s | 83.9 s | 15.8 s | 36.5 s |
| Everything, in 12 concurrent ranges | 2.4 s | 2.0 s | 13.2 s | 2.4 s | Not run |

The roofline among 1,000 is the uplink: 2.5 MB for the author and 3.4 MB for the filter take 1.0 and 1.4 s. With a limit of 256 steps instead of 512, and before the holder of a filter was fixed, the times were 2.3 and 2.7 s.

The traffic of selective queries rose by at most 12%. That of everything rose by 5% among 300 peers, but by **54%** among 60 (0.70 to 1.08 MB). That was not traced.
A page discards the steps beyond its end, and concurrent steps contact more holders.

## 40,000 peers

Arithmetic. The bytes per peer are those of the 1,000 simulated peers. Two steps per peer, of 25,000 records, and 0.5 s per step without reading are assumptions.

| Query | Uplink, 2.5 MB/s | Steps, 512 at once | With about 1 s to start each page |
|---|---|---|---|
| Author | 100 MB: 40 s | 80,000 of 0.5 s: 78 s | 1.5 minutes |
| Filter with few matches, 50,000 records/s per holder | 137 MB: 55 s | 80,000 of 1 s: 156 s | 3 minutes |
| The same at 10,000 records/s | 680 MB: 270 s | 400,000 of 1 s: 780 s | **15 minutes** |
| Filter that matches 1% | 137 MB: 55 s | 12 pages of 1 MiB hold 120 steps: 670 s | **Over 11 minutes**; the downlink alone needs 5 to 12 |

So the step limit binds before the link does. A slow disk misses the target, because a scan ends after 0.5 s and each short page is compared with all voters.

Not built: steps of half a slice, in which each voter compares only its own part. They would need about a quarter of the probes. With a filter, the first holder would have to
summarize its candidates for each voter's part.

## Where the concurrency is

It is in the peer's page, so HTTP and Python gain too, and cursors, ordering and resumption did not change. More requests from the export alone would have left those slow,
and the window would still have stopped at 16 steps without records. It now grows with the number of such steps that finish within 1 s, because their own requests measure the link.

A step that would overflow the page's record limit is repeated with the remaining count, because only holders can count the missing values of a shorter one.

## Repeated filters

| Option | Cost | Decision |
|---|---|---|
| The cursor has the IDs that did not match | 32 GB to receive and keep | Rejected by arithmetic |
| The cursor has a sketch of each range | For 1.5% new records, 1.25 GB to upload: 500 s, longer than reading again | Rejected by arithmetic |
| The cursor has a time | Imports backdate their records | Wrong |
| The cursor has each voter's log position and a digest | Small, and survives restarts. Changes the API and both clients' cursors, and needs steps that span changed slices | Not built |
| The holder caches the IDs that did not match | 50,000 IDs per filter and holder; no change of a format | Built |

In the simulator's test (16 peers, 10,000 records), a run after 1,000 backdated records reads at most 1.2 times their bytes, against 4.7 MB without the cache. A run without new records reads nothing.

**The goal is met only while holders stay up.** The cache is in memory, so under 20% churn per hour a daily run reads most records again. A file would count against the quota, and would have to be
discarded whenever a release changes what a filter matches.

The first attempt gave each peer the addresses from its position to the next one, which does not move with slices. The additional step per peer raised a filter's traffic among 300 peers from 2.0 to 4.6 MB, and failed the test of
that cost. The holder whose slice starts last needs no further step, and costs 2.5 MB.

## A cursor hid records

The retraction tester, a model, wrote a foreign key's retraction before its target. A cursor stored the target of every retraction, so no later export had the record.
Storing only the retraction would let a lagging holder deliver a withdrawn target unnoticed. A cursor now stores a retraction only if it has the target, whose absence a quorum has then confirmed. The others are transferred in each run.
