# Fault test of voter quorums

The quorum tester, a model that wrote none of the change, read the code behind each promise and aimed faults at it. Every figure comes from real processes: dev builds
of 6fb4032b and, to check fixes, 72980d17. There were about 50 runs of 5 to 48 peers, each on a loopback interface of its own, with nftables for partitions.

## Method

Clients wrote, read and exported through random peers, and recorded each request with its start, end and result: about 170,000 writes, 220,000 reads and 1,900 exports and listings.
The check uses only that record. The scripts are not part of the repository.

| Promise | Check |
|---|---|
| P3, reads | No 404 for a record whose `saved` arrived before the read began. Every body has its hash. |
| P3, listings | A plain, filtered or cursor export with exit code 0 has every such record, and so has an HTTP listing outside its `uncovered_ranges`. |
| `complete` | When a restarted peer first reports it, its disk has every record of its slice that was saved before its start (65 starts). |
| P1, `leave` | Saved records stay readable after the directories of departed peers are deleted. |
| P2 | After a heal, every slice has its saved records. |
| A1 | After 30 s, a pending write lists 3 replicas, is on 4 disks, and can be read on its side. |
| A3 | Within 60 s of a heal, all peers are `complete`, no write is pending, misses are 404, and an export exits with 0. |
| A4 | The same after one `lumen recover`. |

## Finds

| | Promise | Trigger | Result | Control | Cause |
|---|---|---|---|---|---|
| 1 | P3 | 4 of 5 voters lose their logs but keep `voters.state`, and their next start is killed. | 32 of 32 saved records were 404, and an export omitted all 430 with exit code 0. | Without the kill: 503 and exit code 4 | The store created its first log file before the store ID was replaced, so the next start saw no loss. |
| 2 | A3 | 4 of 8 voters are killed, and each has one flipped byte after its snapshot. | The whole ring had no quorum for 90 s, until `lumen recover`. The problem asked for online machines to come back. | No flip passes, and so do 6 flips that a scrub finds. | Replay does not know the lost ID, and reports the whole ring. |
| 3 | P3 | A partition of 12 peers whose slices are all the whole ring, but whose voters differ by range | `GET /v1/records` omitted 15 saved records, with no uncovered range. | Listing two halves of the ring | The two undecided ends became one range across address 0, which the listing dropped. |
| 4 | A3 | 3 of 8 clocks are a day ahead. A partition puts them with a fourth peer, and they take 100 writes. | 105 s after the heal, exports exited with 4, a restarted and a new peer were `partial`, and `lumen recover` found nothing to do. | Right clocks | Replicas of future records withhold votes, and above 32 addresses that widens to whole segments. Only the author omits them. |
| 5 | A3 | 4 of 20 peers are upgraded 30 s after the others. | First voters took about 110 s. After 235 s every miss was still 503, and the problem asked for an upgrade. | All at once: normal within 11 s | A packet of another wire version counts for 600 s, even once its sender is upgraded. |
| 6 | P3's wording | All holders of a range are gone, `lumen recover` runs, and the author is online. | 29 of 300 saved records were 404, and back within 41 s. | None was run. | The author's audit runs every 4 minutes. The assumption names only records that the missing machines alone have. |
| 7 | A1 | 4 of 40 or 48 peers, with replication 5, are cut off, and one takes 300 writes at once. | In 5 of 5 runs, 204 to 300 writes lacked copies after 30 s. All had 4 after 38 and 102 s in the two timed runs. | Writing 60 s later, or 24 peers | Probably look-ups and a first attempt that time out on unreachable peers, before temporary holders are allowed. |

At 72980d17, finds 1 and 3 no longer occur, and find 7 does. The others were not repeated there.

Both wrong answers came from reading the code, and both lay in the driver, outside the model-checked crate. The random runs found nothing.
Find 3 took three set-ups: a ring that has only grown has the same voters everywhere, and one that has shrunk by `leave` does not.

## Runs without a find

| Faults | Observation |
|---|---|
| 6 random schedules of partitions, kills, clean stops, pauses and joins, with records at +4:58; some with `leave`, with one peer's old image or old `voters.state`, after an upgrade, or after a mistaken recovery | No wrong answer |
| 10 of 16 peers leave at once under load | All left within 32 s; each record was on all 6 others. |
| Another program fills the disks of 6 or all 9 voters | Sampled writes were saved throughout. |
| A clean stop of the whole ring; 40 rolling kills | No wrong answer |
| Half of the ring is lost; one or three concurrent recoveries; the abandoned voters return | Exit code 0 in 34 to 38 s, which includes noticing the loss. No wrong answer after the return. |
| The recovering peer and 2 others are killed during a recovery, which is then repeated | Normal within 37 s of the second run; records without an online holder were 404 |
| Both sides of a partition are recovered | The minority needed `--force`. The sides denied each other's records, as documented, until 1.2 s after the heal. |
| Upgrade from ab73845 after a clean stop, a kill, or a staggered stop and start; a stale group starts first; an old group returns and saves | No wrong answer |
| The same with 2 of 20 peers absent | 62% of the ring needed `lumen recover`, as documented. The problem does not name the absent machines. |
| Pending writes on a side of 4 of 24 peers, with a restart of the author | 4 copies, readable, and saved 10 s after the heal |

## Not tried

Power loss with unsynced data, read errors and stalled disks; a damaged or missing `voters.state`; a duplicated disk; NAT, packet loss and one-way partitions; several peers per machine; saturation and large stores;
A2's percentages; P4's boundary; P5. Kills hit a change of voters only by chance, never at a chosen step.
