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

## The design at 47e6cf01

A listing walks the ring in ID order and returns the matching records that the client does not have. The code is in `reads/` of
`lumen-peer`, and Queries has the options and their cost.

The index selects the **candidates** by ID range, timestamp and author. Only a filter on the payload needs to read them. An incremental
listing just names the IDs that the client already knows, so it depends on no holder or clock.

Retractions are candidates like other records, and match every filter. The reader omits a record whose retraction is in the same step.

### A page

A page starts with one step at its cursor. It then runs look-ups and steps concurrently, as far ahead as the density of the finished steps lets it expect to fill the page, and at most 256 times
as far as they have covered. It appends their results in ID order, and ends at its record limit or at 1 MiB. After 8 s it only finishes the range that it has started.

### A step

Each step covers a range whose addresses have the same holders. Invariants:

1. A step is whole where a quorum of voters has been compared. The listing names the other addresses as uncovered.
2. The reader checks each record's signature, scope and filter, and discards a response with a bad record.
3. Without a filter, the reader computes every digest from records that it has, so one holder cannot hide a record.
4. With a filter, only the first holder reads the range. If it lies, it can omit matches, but not forge one.
   The filter on the wire compares numbers as 64-bit floats and selects a superset of the matches. The API applies the exact filter to those records.
5. A voter's ballot counts only once the reader has every record that the voter listed. The step ends where the shortest page ends, and waits for no voter beyond the quorum.
6. A voter has no vote at a record that it cannot read, or that the reader omits as over 10 minutes ahead of its own time.
   A pending write beyond its store's timestamp limit is no candidate.
7. The own store is always compared. Without a quorum, so are the possible replicas of pending writes.

```mermaid
sequenceDiagram
    participant R as Reader
    participant F as One complete holder
    participant H as Voters, own store
    R->>F: Scan: summary of the known IDs, filter
    F-->>R: Page: the other matching records, and a ballot
    R->>H: Scan: digest of what is accounted for
    H-->>R: An empty Page with a ballot, or Mismatch
    opt After a mismatch
        R->>H: Scan: sketch or list
        H-->>R: Page: the records by which it differs, and a ballot
    end
```

### Repeated filters

With a filter, the first holder is the own store if that is complete, and otherwise the complete holder whose slice starts last before the step. So all peers share the reading, and a later listing asks the same ones.
Each store keeps the IDs and the missing fields of the records that did not match, and does not read those again. The cache is in memory, for up to 64 filters and 1,048,576 records (about 35 MB).

### Slow links

Timeouts measure silence. Voters that differ are asked for their records one after another at first, because they often have the same ones.

All listings of a peer share one **window**: the bytes that they may request at once. It starts at 64 KiB, and follows what the link carries in 3 s.
Each step reserves a share of 16 KiB to 1 MiB, and up to 512 steps run at once. Fast steps without records open the window to twice their number. Load control admits each step.
A step that lacks a quorum while listings keep the link busy is repeated once, alone.

### Coverage

The coverage walk sends each holder one `ReportedSlice` exchange. The response is the slice of its status, in which a range without room is `partial`.
A holder that does not answer is not counted as complete. A second walk, which `lumen recover` shares, probes the voters of each range.
