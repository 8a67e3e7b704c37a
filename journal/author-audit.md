# Auditing an author's saves

## Problem

After a start, epoch or merge, the author checked one of its last 32 saves, and renewed the whole day if that one was missing.
A directed simulation defeats that: the author saves 3 records in a group of 20 that stays cut off, joins the other 24 peers alone,
saves more, and restarts. The 3 records were still missing after 600 s.

The first version of that test passed on the faulty code. It used replication 5, where records stay below 8 machines and so are
rechecked anyway. It now uses 9.

The recheck also cost too much in the opposite case. On fewer than 8 machines, every pass sent 16 B per record through a coordinator
to every holder, which was the inferred cause of a [5.4 s catch-up](catch-up-scheduling.md) at 10 million records.

## Options

Only the last was built. Costs are arithmetic, for 6,500 saves a day among 40,000 peers, or about 1,500 look-ups.

| Option | Verdict |
|---|---|
| Recheck the whole day within 3 minutes | Complete, but 8 look-ups/s at every author after a merge, against 0.1 under peak load. |
| Store the end of each connectivity period, and sample one save per period | Cheap and incomplete: another peer that left the partition can have carried the sample. |
| Compare the neighbors with those at the time of the save | After a night offline, half of them are gone in any case. |
| Check every save at one holder, slowly, with the likeliest first (1cb2d78) | Complete, at one look-up per 15 s for 6 minutes and one per minute afterward. |

The likeliest are the 1st, 2nd, 4th, 8th and so on latest saves. They hit any run of saves that is longer than all later ones together, and
need no stored state. One missing record renews the day at full speed. The price of the pace: in the largest ring, a few records
that no sample hits can take a day of uptime.

Records in the own slice need no audit, because sync delivers them. For their recheck, one round per holder replaces the IDs.

## Results

Simulated, one seed each.

| Case | Before | After |
|---|---|---|
| 3 records behind 40 later saves | Missing after 600 s | Delivered after 83 s |
| 3 records behind 5,000 | Missing after 600 s | 205 s |
| Bytes that the author sends to recheck 10,000 records on 5 machines | 178,541 | 2,920 |
