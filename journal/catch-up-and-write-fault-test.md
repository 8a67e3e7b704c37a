# Fault test of the overlapped catch-up and the coordinated writes

The fault tester, a model that wrote none of the code, read the changes since e0351611 and aimed faults at them. Every figure is from real processes: unchanged release builds without LTO,
1 to 30 peers at a time on a tmpfs, in a network namespace of their own. The machine was overloaded (load 40 to 650 on 32 cores), so slowness alone counted as no find.
The code changed during the test. "Final" below is 111aaac5. The scripts are not part of the repository.

## Promises and checks

Clients recorded each write, read, listing and export. The checks use only that record, the HTTP API and the logs.

| Promise | Check |
|---|---|
| P1 | A `saved` result lists 3 other machines, each of which has the record at once. It is read after 2 of the 4 are destroyed. |
| P2 | After the faults, every slice has its saved records. |
| P3, reads | No 404 for a record whose `saved` arrived before the read began. Every body has its hash. A forged record in a batch is refused. |
| P3, listings | A listing has every such record outside its `uncovered_ranges`, and so has an export with exit code 0. |
| `complete` | The status of a starting peer is polled every 5 ms. Each range that it reports as `complete` has every record that was saved before the start. |
| A1, A2 | Beside a faulty minority, each write is saved within 30 s. |
| A3 | After each fault, all peers are `complete` and deny absent IDs, and none has over 3 pending writes under the continuing load. The timeout was 60 to 120 s, or 180 s on one core and after full disks. |
| A4 | The same after one `lumen recover`, which keeps every record that an online peer has. |
| No crash | No log has a panic, and no process exits by itself. |

Faults were signals, nftables rules, restored directories, flipped bytes, small file systems, and a preloaded library that fails or stalls `fsync` and `pread`.

## Finds

| | Promise | Trigger | Result | Control | State |
|---|---|---|---|---|---|
| 1 | P3 | 15 of 24 peers are lost. The online author of 4,000 records has a disk whose fsync fails, but that can be read. | `recover` exited with 0. Then 1,021 records were 404, and an export omitted them with exit code 0, also 20 s after the disk worked again. | With a working disk, none was missing. | Fixed in e05e8e19; 4 of 4 runs pass. |
| 2 | A4 | The same loss, and one online peer's fsync stalls. | `recover` had not ended after 200 s. | It took 13 s. | Since 084d5c03 it exits with 4 and names the machine, after 61 and 132 s. The ring stays without its quorum. A second run succeeded once the disk worked. |
| 3 | P3 | The founder returns on its first image and gets new peers. A peer that had left the later network rejoins them. | All 300 earlier records were 404, through that peer too, in 6 of 6 runs. In the one long run that ended after about 120 s. | A peer that had not left: 503 within 5 s. | [Fixed](lineage-origins.md#the-whole-ring-at-once). |
| 4 | P3 | The same with 16 or 18 peers and replication 5, so that slices are partial. A peer that had not left returns. | 53, 66 and 72% of the ring still denied the earlier records, the last after 200 s. | With whole-ring slices, none did. | Fixed with 3. |
| 5 | None | 11 of 20 peers with replication 5 get SIGTERM together. | They exit within 2 s. 45 s later, 61% of the ring had no quorum, and 50% in the final build. 4 s apart: 45%, and 12% at e0351611. One run each. | Default replication, 18 of 30 and 5 of 9: none. | Open |

The causes, by reading:

1. The redelivery skipped a peer with `has_disk_failed`, which means only that its latest commit failed.
2. A step was polled without a deadline, and its runner waited for its disk.
3. Only a peer without a slice shows its former origins to new neighbors at once. Any other waits for the periodic exchange, 60 to 180 s.
4. A peer knows origins only where it has been a holder.
5. A configuration keeps its stopping voters where fewer than 4 others would remain, and a voter that stays named does not wait.

An author whose reads fail or stall also makes `recover` exit with 4 and name it, after about 60 s. An export that needed a holder with stalled reads took 125 s instead of 27 s to exit with 4, and once over 180 s.

## What held

| Target | Faults | Runs |
|---|---|---|
| The catch-up's sketch probes | Records are saved on exactly 5 of 9 voters, and 4 of those are killed. The returning peer's sources lack 1, 5, 40, 63, 64, 65, 100 or 500 records, or ones of 60 kB, dated 280 s ahead, or with colliding tags. The last voter that has them is cut off from the sources, killed, paused, restored from an image, damaged, or loses `voters.state` or its log. | 19, and 18 final |
| The author's own vote | It completes the quorum, and the author is then the only online voter with the record. The record is damaged or resubmitted. | 4, and 2 final |
| Writes under load | Right after `saved`: 2 of the 4 machines are destroyed or wiped, all 4 are killed or paused, one returns on an image, three lose `voters.state`, or all peers crash. Also 3 peers per machine. | 3, and 2 final |
| A faulty minority | 2 of 9 voters, or 1 of 6, have failing or stalled reads or fsyncs, are paused, or lose packets in one direction. The slowest write took 2.6 s. | 13, and 2 final |
| Recovery | Three concurrent runs. The author of the only copies is paused, restarted, damaged, or limited to 20 kB/s. | 8, and 2 final |
| Full quotas and file systems | 14 holders are filled and restarted, singly or all at once. Answers were normal 27, 62 and 63 s after they got room. | 3 |
| One core for 30 peers | A crash of all, a partition, and SIGTERM to 18 | 1 |
| The store | 150,000 records that ab73845 wrote; kills during the opening; a missing or damaged snapshot; flipped bytes in headers, bodies and pending writes | 17 rounds, and 12 final |
| Listings that overlap the disk read | Pages of 5 to 10,000 records, time ranges, and damaged or unreadable own copies | 1 final |
| The batch codec and hashing | 138,866 records in 10 unusual styles, with extreme timestamps and overflowing dictionaries; 160 batches with one forgery each | 3, 1 of them final |
| TCP-only peers | During a transfer over 56 connections: resets, dropped connections, 5% loss, an MTU of 1,000 bytes, and sources that die or pause | 3, 1 of them final |

`lumen-bench faults --partitions --load-seconds 240 --convergence-seconds 90 --seed 7` found no wrong answer in two runs in the home network, and failed both on availability.
At a load of over 400 it had 358 violations. At 81da97b0, with a high priority and a load of 40 to 110, it had one: a pending write was on 2 machines although 3 others had room. That was not traced.

The final build passes the 14 black-box reproductions of ab73845's wrong answers and file faults. Three of those save no record under voter quorums, and so prove little.

## False alarms

| Alarm | Cause |
|---|---|
| A TCP-only peer did not catch up behind a small MTU. | Segmentation offload on the loopback interface made the rule drop small segments too. With `gso_max_segs 1` it passes. |
| A peer was `complete` without a record. | Its copy had a flipped byte behind the snapshot. The checker's own listing found that, 20 ms after the catch-up. The check now exempts a copy that the test has damaged. |
| A range had no quorum after `recover` exited with 0. | Two further peers were killed 1 s into the run, probably after their ranges had been inspected. Not traced. |
| The reproduction of root-owned files failed, as did its control. | The tester's `TMPDIR` was not writable for the directory's owner. The import's error named no path. |

## Not tried

- Power loss, or anything else that shows a missing fsync.
- Delay in the aimed runs: the kernel had no `netem`, so races with a window of one round trip were rarely hit.
- Network time that falls behind an own pending write after its vote, and P4 and P5 beyond the two runs of `lumen-bench`.
- A kill of exactly the coordinator, which the API does not name. It was hit only as one of the listed replicas or of a random minority.
- The scrub's cycle of hours, replay with tombstones, rings of over 50 peers, and other platforms.
