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

## Ten minutes instead of a day

P3 exempts a miss only if every copy is unreachable. An author with the only copy is reachable, yet readers ask only holders, so the miss lasted until the audit
reached that save: up to a day among 40,000 peers, and 55 minutes among 1,000 (arithmetic). By the text, that is a violation.

No design removes it entirely. An ID does not name its author, and by the premise of the case neither the holders nor the author have seen anything unusual.

| Option | Verdict |
|---|---|
| Readers ask every peer before `not_found` | 40,000 requests per miss. |
| A returning author announces a veto to the holders of its saves | One request per holder, which is 12 times the audit itself. The window only shrinks to that of the announcement. |
| Pace the audit by the fraction of the ring that it has passed | Chosen. Its pauses add up to 400 s, and its look-ups run during them. |

That gives an author the 10 minutes that P2 gives every other copy after a heal. The bytes of an audit are unchanged, but an author with a short uptime now finishes it.
The load controller paces it after a merge. With one pace for both audits, the samples and the acceleration had no effect left, and 124 campaign seeds with rolled-back disks passed
without the latter, so both were deleted. The checkpoint remains, for an author with more IDs than 4 kB/s can verify in 10 minutes, or about 100,000.

The audit begins 10 to 30 s after a reconnection. Beginning after a second (4cf9f6b) gave a returning author's 60 only copies a holder within 4.1, 5.7 and 7.7 s
(simulated, 24 peers, three seeds), but was reverted. Right after a heal, a small isolated group still covers the whole ring, and the audit uploaded to it: 253 to 1,809
needless records against 39 to 291, in five seeds each. It also changed one of five seeds of the full network's test so that a member's write stayed pending, which was not traced.
A second attempt should make the audit avoid holders that are about to withdraw, as the merge job does.

Still missed: the time until the audit reaches a save; saves that are over a day old and not among the latest 4,096; and a loss of all other copies that gives an online author no cause for an audit.
