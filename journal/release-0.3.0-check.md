# The independent check of release 0.3.0

The final tester, a model, wrote none of the product and changed none of its code. All figures are from real release builds on one 32-core machine that other builds kept busy.

**On the final code, 5 random fault runs had no violation, and 17 of 18 directed runs passed.** The other gets exit code 4 from `lumen withdraw` too early.
The binary was built from 1a9437c6, which differs from the frozen commit 1fb5d388 only in documents. Earlier commits had 4 wrong results and 2 failures of valid calls; [those](#finds) are fixed, except for a rare remainder of one.

## Promises

The list comes from the project's brief, the README, [Guarantees](../docs/guarantees.md), the HTTP API and the guides.

| Promise | Rule of the checker |
|---|---|
| P1: `saved` means 4 machines, and survives the loss of 2 | Each receipt names 3 other machines, and a sampled one has the record at once. The author and one replica are wiped directly after a receipt; the rules of P3 then apply. |
| P2: every online peer gets its slice | At the end, each disk has every saved record of its slice, or the retraction. The checker allows under 3 minutes instead of 10. |
| P3: a read is exact | Returned bytes equal submitted ones and verify. `not_found` never follows `saved`. A listing, a filtered listing or an export with exit 0 has every record that was saved before it, outside its uncovered ranges. A `complete` range has every record that was saved before the start. |
| P4: no record from the future | None is accepted over 305 s ahead of true time, or listed after a refusal. A quarter of the clocks are 1 to 4 minutes off. |
| P5: a round in agreement costs under 16,000 B | One round of each peer at the end, by the peer's own count |
| Forged records are refused | One flipped bit anywhere |
| A write's status is true | A write that a disk has taken is never unknown or `lost` there. |
| Only the author withdraws | Every retraction in a 410, a listing or a `.withdrawn` file was submitted before, with the target's key and timestamp. No write is refused as `withdrawn` without one. A listing with retractions has each saved record or its retraction. |
| A withdrawn record leaves the disks | At the end, no read or listing returns it, and no file of a holder has its payload. A directed test covers publishers, which have 10 minutes. |
| A cursor repeats nothing, skips nothing and reports withdrawals | Two cursors, one with a filter, move among the peers throughout. |
| Answers are normal 60 s after a heal | All peers are `complete` and deny an absent ID, and no write is pending. |
| One `lumen recover` restores the ring | Directed tests |

## Method

The recorder, the checker and the network are about 600 lines of Python and C that import nothing from the product. They are not in the repository.
Each peer has a network namespace and the kernel's NAT: 20% are public, 65% port-restricted, 10% symmetric and 5% without UDP. A router process adds an 80 ms round trip, and limits each link to 20 Mbit/s up and 100 Mbit/s down.

A run takes under 6 minutes. For 200 s, about 60 clients write, read, list, export and withdraw through random peers, and prefer those that have just started. 30% of the retractions have another key or a wrong timestamp, and 15% race their target.
The faults come in a random order: SIGKILL of up to 75% of the peers with new NAT addresses, SIGSTOP, two-way and one-way partitions, wiped disks, old disk images, flipped bytes, clean stops, `lumen leave`, `lumen pause`, joins with 1% loss, and a burst of 8,000 writes.

**The checker finds errors.** After each run it changes one event in each of 11 ways, such as a `not_found`, a flipped byte, an omitted record or an unerased payload, and must report each.
On efb41f39, before matched retractions, it reported the known wrong answer of that commit 255 times.

## Counts on the final code

Three runs had 40 peers, one had 24 with `--replication 5`, and one had 10. The checker found all 55 planted errors.

| Recorded | Count |
|---|---|
| Saved records; withdrawn ones; retractions without effect | 125,015; 4,028; 1,805 |
| Writes that were first `pending`; refused as `overloaded` | 3,613; 934 |
| Future records and forged records, all refused | 352 each |
| Reads: the record; `withdrawn`; `not_found`; `unavailable` | 58,496; 18,172; 8,549; 663 |
| Listings: whole; with uncovered ranges; failed | 347; 21; 18 |
| Exports with a cursor: exit 0; 4; 1 | 156; 3; 7 |
| Checks of `complete` ranges; of final disks | 482; 154 |
| Rounds in agreement | 154, of at most 1,124 B |
| Longest time until answers were normal and no write was pending | At most 40 s |
| Faults | 9 mass kills, 5 suspensions, 9 partitions, 8 wipes of 2 disks, 12 old images, 5 of flipped bytes, 7 clean stops, 9 leaves, 1 pause, 5 joins, 5 bursts |

| Directed test | Result |
|---|---|
| Every order of a target, its author's 2 retractions, another key's and a wrongly dated one, in both forms: 655 cases | Right, both with a crash of all peers and with a partition in each step |
| Backups from before and after withdrawals, restored in 4 orders | Right. A record that its restoring peer refuses as withdrawn can be `not_found` elsewhere until that peer has handed off the retraction. |
| 3 publishers with 12,600 withdrawn records, while holders stall, restart and return on old or empty disks | Erased within 250 s; within 291 s and 480 s on earlier commits. Half a second after the saved withdrawal, 168 of 1,380 reads through the publishers still returned the record, as the README warns. |
| 24 adjacent peers of 56 are lost, and 500 to 820 records are only at their authors. During the redeliveries of `lumen recover`, the delegates are killed or suspended, or the operator is cut off or killed. | No record is omitted in 4 runs. It takes 74 to 80 s, and must be repeated after the operator's death. On earlier commits, 130 peers and delegates that were cut off passed too. |
| An author's disk stalls during `lumen recover` | Exit 4, and no `not_found` |
| Catch-up in an archive of 100,000 records while sources die or stall, or the peer loses packets, its link, its address or its process | `complete` lacks nothing in 12 of 12 |
| 12,972 records of all lengths up to 700 B and some larger, a quarter of them forged, in mixed batches | All judged rightly |
| 18 adjacent peers of 36 stop cleanly; 16 of 20 leave, and then 2 more are wiped | No lost quorum after the stops or leaves, and no lost record |
| The Python client and the page in Chromium, with withdrawals, another key, a partition and a restart | Right |
| Counts of missing values while holders lag; listings with retractions after a heal; workbooks from 0.2.0 | Right |
| Corrections through a second machine with the key, and damaged own records | Right, except for the early exit code 4 |

## Finds

| Find | Seen on | Control | Outcome |
|---|---|---|---|
| The Python client raised `invalid_response` for a retraction that its peer could not match, because the result had another ID. | 762bb2e3 | None was run. | Fixed |
| A listing with retractions had neither a saved record nor its retraction, for 176 of 300 records. An unmatched retraction masked the record, and was then dropped. A random run found it first. | 0f67daac | Another key's retractions | Fixed. One record was still absent in 1 of about 12,900 later listings. By reading, a store keeps its vote if a target is removed during its scan. The guarantees allow that omission. |
| After a simplification of the importer, the changelog's option published the rows of a 0.2.0 workbook again, as `12` instead of `P12`. | 0f67daac | 47e6cf01 | Reverted |
| The same change refused a workbook with `./` in a relationship. | 0f67daac | 47e6cf01 | Reverted; not run again |
| A wrongly dated retraction lowered the count of missing values, by up to 226. | 0f67daac | Valid, foreign or no retractions | Fixed |
| `lumen recover` went on without an online author whose disk stalled. It exited with 0, and 108 of 300 saved records were `not_found`. | fb3e0da8 | No stall, in a ring that had other copies | Reverted: it fails, and names the machine. |
| The groups of a recovery were sorted by key, and so were not adjacent. | By reading | | Fixed |
| If the peers that took over a range died during the redeliveries, `lumen recover` failed and blamed a healthy author. | f1cd8990 or earlier | Deaths of the delegates | It now starts over, and takes about 255 s. In 1 of 2 runs it exited with 0 while a range had no quorum, probably lost by those deaths after the inspection. **Open.** |
| 3 wiped voters of 9 within 11 s, and a restart of half of the peers, ended a quorum for good. The guarantees named only the loss of half of the voters. | 0d212a77 | | The rule intends it; the page is corrected. |
| `lumen withdraw` exits with 4 at once if another machine has just withdrawn some of the IDs. | 0d212a77, final | | **Open** |
| `lumen withdraw --successor` keeps the earlier retraction of a withdrawn record, with exit 0. | 0d212a77 | | Documented |
| `lumen leave` is slow while others withdraw records: 65 s in one directed run. In the random runs, 4 of 9 leaves exceeded the tester's 40 s, with 2 to 5 records left. Nothing was lost. | Final | 5 to 6 s in 8 leaves under writes alone | **Open**; not traced |

## The tester's own mistakes

- The first network corrupted segmented UDP sends behind NAT, as [the benchmark's once did](home-network.md). Writes took over 15 s, and the tester suspected the product until a capture showed the checksums.
- `GET /v1/local/ids` is no snapshot. It passed a retraction before that was stored, and its target after that was removed, so a `complete` peer seemed to lack both. The recorder now joins two listings.
- The check of pending writes first needed a moment at which no peer had any. That failed once, although every client's write was saved: an audit stores the retractions that it finds as own writes, for about 6 s in a directed run. Each peer must now reach 0 by itself, and no status may be `pending` after that.
- The schedule first assumed that 2 wipes never need an operator, and one run failed. It now runs `lumen recover` if, and only if, every range without a quorum lacks at least 3 machines whose disks it has replaced or damaged. No final run needed that.

## Not covered

- Power loss, and so a missing fsync: the disks were a tmpfs. Full disks and quotas, and slow disks outside one test of `lumen recover`.
- More than 130 peers or 100,000 records, several machines, relays, IPv6, stepped clocks, misbehaving peers, and outages of over a minute.
- The limit of P4 to the second, the bytes of P5 as the wire counts them, the 30 s until a write is on 4 machines, and the availability of 99.9%.
- Speed. The overload fixes saw only that one burst.
- Firefox, other operating systems, and upgrades other than one of workbooks from 0.2.0.
