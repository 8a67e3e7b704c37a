# Seventh independent check

[The sixth check](sixth-check.md) failed Availability twice. A checker without a part in the peer's code repeated its schedule and seed, and added an archive, rate limits,
full quotas, `leave`, listings and incremental exports. All figures are from real processes. Nothing was rerun to get a pass.

**Both runs on `a837aa9` passed. The final code has no verdict:** a third run, on `f717411`, was started, but its machines were lost before their histories were collected.
So `f717411`, `28b93c8`, `c3226c4` and `cc1a5dd` change behavior and are unchecked here. Both runs had the early audit of `4cf9f6b`, which has since been reverted.

## Method

16 one-core virtual machines with 10 peers each in the emulated home network, seed 8105, [the fifth check's schedule](fifth-check.md#the-fault-run) and
[this command](../docs/testing.md#on-separate-machines). Machine 5's clock is an hour fast and machine 13's a day slow. A destroyed machine loses power and never starts again.

| Addition | How it is judged |
|---|---|
| An archive of 360,000 records. That gave a mean of **90,000 per peer, where 100,000 were intended**: slices were shorter than in a trial. | Half of the reads, and each inspection of a complete range |
| One peer in 11 has limits of 250 kB/s. Another has a quota of 30 MB, about 60% of the mean store, from its first restart under load. | Like any peer, but neither counts toward a savable write |
| 15% of the peers run `leave` with a timeout of 120 s while clients use them. After a success the directory is deleted. | Each of its records of the load needs complete holders on 4 other machines, whose next inspections do not contradict that |
| Each machine lists 50 records from a random cursor every 5 s | Against the saved records and the archive's digests |
| Each machine exports the load about once a minute, through random peers and with one cursor | No record twice, and none missing outside the uncovered ranges |

Runs 1 and 2 ran at the same time on separate machines. Run 1 has the sixth check's options, without any addition or packet bundling. Their faults began up to 10 s late, and
**their first partition lasted from 245 to 371 s instead of 236 to 337 s**, so it passed directly into the one-way partition: the checker replaced the first half of the schedule just before its delayed heal.
In run 2, machines 0 to 7 were suspended together and lost power one by one within 7 s.

## Figures

| | Run 1, `a837aa9`, no additions | Run 2, `a837aa9` |
|---|---|---|
| Violations | 0 | 0 |
| Saved records; lost | 35,985; 0 | 35,315; 0 |
| Savable writes that were late (limit 1%) | 0 of 6,648 | 0 of 5,111 |
| Writes saved within 30 s, outside partitions; refused as overloaded | 99.99%; 0 | 98.7%; 0 |
| Their latency: p50, p99, maximum | 0.09, 11.6, 24 s | 0.10, 8.9, 23 s |
| Reads of records over 10 minutes old; `not_found` | 33,813; 0 | 63,261; 0 |
| Convergence after the heal: p50, maximum (limit 600 s) | 11, 15 s | 13, 71 s |
| Of 140 peers at the end, `complete` with every record | 140 | 140 |
| Costliest round in agreement (limit 16,000 B) | 3,462 B of 145 | 3,106 B of 139 |
| Catch-ups: count, p50, maximum | 317; 12, 21 s | 308; 9, 74 s |
| Listings; with an uncovered range | | 2,972; 1,267 |
| Exports; with an uncovered range | | 198; 116 |
| `leave`: succeeded; timed out | | 12; 8 |

**Second-hand:** an earlier checker ran the schedule without additions on `89e59ae`. Its files are lost. It reported 0 violations, 0 of 5,846 savable writes late, 140 of 140 peers `complete`
and a costliest round of 5,314 B. The second half of its schedule ran 32 s late, and writes took up to 29.7 s after the restart of all machines.

## Findings that are no violation

- **A successful `leave` left ranges `unavailable`.** On one host, with 24 peers and 7 departures in a minute, 26 and 56% of the misses of two runs were `unavailable`, against 0 without `leave`. One range stayed uncovered for
  the remaining 100 s. The peer exited before it had canceled its announcements, which `f717411` fixes. In one run with the fix, 16% were `unavailable`, and none after the first 60 s.
- **A lowered quota fails the peer's own writes.** In run 2, 318 of the 331 failed writes went through such peers. The history has no error code; 11 log lines report `disk_write_failed`.
- Of the 8 `leave` requests that timed out in run 2, 2 had a rate limit and the other 6 overlapped a partition. Power losses interrupted 3 more, and 2 exports were abandoned after 120 s.
- **Exports are rarely whole while faults continue.** In run 2, none of the 76 that began between 240 and 840 s was, and 74 of the 75 from 960 s on. So the rule on omissions was mostly tested after the last heal.
- From 3 minutes after the last heal, 17 of 3,571 misses were `unavailable` in run 1, and 21 of 1,925 in run 2: 0.5 and 1.1%. P3's limit of 0.1% is for a fifth of this churn.
- In run 1, one peer was twice `complete` without one record, after the test had flipped bytes on its disk. Two reads in a partition gave `not_found` for a record under 10 minutes old, which P3 allows.

## What was judged

| Promise | In these runs |
|---|---|
| P1: fsynced on 4 machines, survives any 2; authors keep their records; pending writes are retried | Judged, with real power loss and one pair of destroyed machines |
| 4 copies remain at each deletion | No; only at `leave` |
| P2, with wrong clocks (F2), shifting slices (F3), rate limits and quotas | Judged through the 10-minute deadline |
| P3: exact reads; listings and exports are whole or name the range; a cursor neither skips nor repeats | Judged. Not for payload filters or a resumed export. |
| P3: `unavailable` is at most 0.1% under churn, and ends within 3 minutes | **No**: churn is 100% per hour, and two machines never return |
| P4 | For clients, within the range of the clock offsets |
| P5 | By the peer's own count, for requested rounds, nearly all of them after the load |
| `complete` has every earlier record | For process starts outside partitions; for the archive, at each inspection of a running peer |
| `leave`: the directory can be deleted | Judged, but each record had at least 8 other machines, so the limit of 4 was never approached |
| 99% of the savable writes are saved in time | Judged, for a quarter to a third of the writes outside partitions |
| F1 at 3,000 writes/s; F3's small shifts; catch-up times; scale; `lumen recover`; imports | No |
| Slow and failing disks, stepped clocks, long outages, misbehaving peers | Not among the faults |

## The run in summary, and the limits of the method at 47e6cf01

### Which peers are judged

A run ends at a fixed time. An online peer then fails if it lacks a due record, has been `syncing` or without a slice for 60 s, or was never `complete` in the
last 3 minutes. A peer whose slice has only just grown gets no verdict. For each property, the report counts the peers with a verdict on all, some or none of their cases.

### Results

One run of the command above: real processes on 16 one-core virtual machines, whose speeds can differ by a factor of 2, with a mean of 90,000 archive records per peer and no relay.
Its build predates the voter quorums, and its checker allowed a miss for 10 minutes after a save.

It had power losses of one, half and all of the machines; 8% packet loss; an uneven, a one-way and an even partition of 66 to 170 s; two machines destroyed at once;
and clocks up to 4 minutes, 1 hour and 1 day off. [The journal](seventh-check.md) has the schedule, the build and the promises that the run does not judge.

| Measure | Limit | Result |
|---|---|---|
| Violations | 0 | 0 |
| Saved records that were lost | 0 | 0 of 35,315 |
| Savable writes that were late | 1% | 0 of 5,111 |
| Writes outside partitions: saved within 30 s; p50; p99 | | 98.7%; 0.10 s; 8.9 s |
| `not_found` for a record over 10 minutes old | 0 | 0 of 63,261 |
| Convergence after the heal: p50, maximum | 600 s | 13 s, 71 s |
| Peers that ended `complete`, with every record | All | 140 of 140 |
| Costliest round in agreement | 16,000 B | 3,106 B of 139 rounds |
| Listings and exports that were wrong; that named an uncovered range | 0; none | 0; 1,383 of 3,170 |
| `leave` that succeeded wrongly; that timed out after 120 s | 0; none | 0; 8 of 20 |

Nearly all unsaved writes outside partitions went through peers whose quota had been lowered below their store's size.

### Limits

- Slices are sampled once a second, so a power loss just after a slice grew can cause a false Durability violation.
- Disks are inspected after the event. A record that arrives in between counts for a catch-up, and for a `leave` if its holder was `complete`.
- `leave` and exports are judged only for the records of the load. Reads, listings and inspections also cover the archive.
- The machines do not count reverted disks, so those excuse no miss. Without `--recover`, a range that has lost its quorum for good fails the run.
- Wrong clocks widen the probes of the timestamp limit. `--max-clock-offset-seconds 0` makes them exact.
- A round is judged by the bytes that the peer reports. `lumen-bench requests --rounds` compares those with the links' counts.
- Above 256 peers, the checker runs per address range. The limits on failed requests apply to each, and exports are judged only in the first.
- A write that a power loss interrupts is not judged.
- Only the simulator has slow and failing disks, stepped clocks, long outages and misbehaving peers.
