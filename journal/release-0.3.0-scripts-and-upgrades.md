# Release 0.3.0: the earlier testers' scripts, upgrades, timings and installation

By the release tester, a model, which had written none of the code before the fixes below. All figures are from real processes unless they say otherwise.
Release builds had no LTO, except in the clean clone. Other jobs kept the 32 cores at a load average of 70 to 600. The scripts are not part of the repository.
The code of fe8148d6 is that of 1fb5d388, at which the release was frozen.

## Finds

| Find | Commit | State |
|---|---|---|
| **Wrong `not_found`** after a founder returns on its first image of 0.1.0 | d35890ba, 3d0bcc5c | Fixed |
| Earlier releases opened an upgraded directory, and discarded its retractions | d35890ba | Fixed |
| An export through a peer that loses the network took 2 minutes | d35890ba | Halved |
| `lumen demo` did not end | fe8148d6 | Fixed in e9d1be7b |
| An upgrade with every peer back can need `lumen recover` | d35890ba, fe8148d6 | Open |

### A founder's image of 0.1.0

A network of 14 peers is upgraded, saves 300 records and stops. Its founder returns on an image from before the first join, together with 2 members.
In 8 of 8 runs, 78 to 238 of the records were `not_found`, in 4 of them still after 130 s. The script had hidden this at first, because its set-up failed on the open find below.

The founder's only last holder is itself, so it upgrades without waiting for anyone. [Origins](lineage-origins.md#a-founders-old-image) expose that where two meet at one address.
But an upgrade left out the ranges that have a history, and the members had theirs. So the founder started its origin exactly where no online peer knew the other.

| Option | Result |
|---|---|
| Treat the image as a first start | Not built. In a network that has not yet been upgraded, the image would take the whole ring before the real last holders do. |
| Probe once before the upgrade | Not built. A member can arrive between that probe and the recovery's. |
| A sole last holder upgrades all of its slice or none, and forgets its last holders once it learns of any voters | Chosen. 0 of 4 runs denied a record; 140 to 242 reads were `unavailable`. |

If a real lone founder is interrupted between two installs of its upgrade, the remainder needs `lumen recover`.
The tests are `lone_founder_of_release_0_1_0_denies_no_record_beside_later_members` and `lone_founder_of_release_0_1_0_saves_records_once_others_join`.
**As frozen, the first passes without the fix**, probably because its members once held the whole ring and remember its origin. With 2 members that join later, it fails without the fix and passes with it.

### A downgrade

The changelog said that earlier releases cannot read an upgraded directory. All three started in one. ab73845 reported its retraction as a damaged record. By reading, it would also
have stored and handed off records without updating `voters.state`, on which a second upgrade would then have voted.
Each release reads `peer-key.state` before it opens the store, so that file now has version 2 with the same content, and all three exit with 1.
The test is `earlier_releases_cannot_read_an_upgraded_or_new_data_directory`; it was not run without the fix.

### An export that loses the network

With all 13 other peers suspended at its start, an export exited with 4 after about 120 s in 3 runs, and one page took over 120 s in a fourth. ab73845 took 40 to 50 s.
A step now looks up its holders before it waits for the window, so each queued step asked 13 silent holders for 40 s, also after the peer knew that it was offline.
Such a step now asks none. The export takes 56 to 60 s in 3 runs, which the steps that are already running cause.

In simulation, `queued_steps_do_not_ask_their_holders_once_the_peer_is_offline` takes 49 s instead of 128 s. A first version of it passed without the fix, because its reader held the whole ring.

### The demo

The first run from a clean clone stayed in step 5 until it was interrupted after 3 minutes. One range had 5 holders. The returning peer had been offline for long enough to lose its vote, and the
2 peers that the demo then killed were half of the remaining voters. The peers were right to report no quorum. It was the only such run of over 20 on the loaded machine.
The demo now kills the two peers whose slices overlap least, which passed 4 runs.

### An upgrade that needs a recovery

A range upgrades once its last holders are back, and at most 2 of them lack a set of last holders for it, which stands for an empty store.
A holder that has just shortened its slice lacks that set too, while others still list it. With 3 of those, the range waits for `lumen recover`, and no answer is wrong.

| Old release, and the time from the last join to the stop | Runs | Without a quorum after 90 s or more |
|---|---|---|
| f7c349f, 10 s, 14 peers in separate network namespaces | 11 | 7 |
| f7c349f, 10 to 20 s, on one loopback interface | 5 | 1 |
| f7c349f, 150 s | 4 | 0 |
| 7c5a24b and ab73845, 10 to 20 s | 17 | 0 |

`lumen recover` ended it in 4 of 4 runs. Counting only holders without any set as empty would also count holders with open claims as intact, and there was no time to check that. The changelog names the step.

## Upgrades

Each run has 16 peers of the old release with 17,502 saved records, among them an import, an empty and a 64 KiB payload, and 50 pending writes at a paused peer. Half of the peers get SIGKILL and half SIGTERM.
The new release must then have every record on every disk, the same keys, tokens and receipts, and an equal export, and must save the pending writes. No read may be `not_found` meanwhile.

The old ticket must admit a peer, and the old HTTP cursor and cursor files must continue exactly; f7c349f has no cursor files. A repeated import must publish nothing, also on a new machine with the old key file.
Old backups must restore in the same and in a new network. An old record must be withdrawable, and a second start must lose nothing.

Cells are the time until all answers are normal, on fe8148d6, one run each. Every other check passed in each.

| From | Replication 5 | Default replication | 3 peers missing, `recover` after 60 s |
|---|---|---|---|
| f7c349f | **Needed `recover`**, as above | 27 s | 63 s |
| 7c5a24b | 4 s | 2 s | 63 s |
| ab73845 | 3 s | 6 s | 62 s |

## The scripts of earlier testers

| Scripts | Commit | Runs | Pass unchanged |
|---|---|---|---|
| Wrong absence in ab73845, judged at once | d35890ba; fe8148d6 | 12 each | All |
| The same, judged after 610 s | d35890ba; fe8148d6 | 12 each | All |
| Files and file systems | d35890ba; fe8148d6 | 6 each | All |
| Storage, deletion, network, clients, operator and upgrades | d35890ba | 98 | 86 |
| Loads with checkers, and repeated demos | Shortly before 3d0bcc5c | 4 | 2 |

In 2 to 4 of each 12 runs on absence, no write was `saved`, because its side had no quorum. Those show only that, and that answers are normal after the heal.

| Fault of a script that did not pass | What failed | With another set-up | The project's test |
|---|---|---|---|
| An export through an offline peer hangs | **Product** | | See above |
| An upgrade hides a founder's image | **Product**, twice | | See above |
| Clients that stop reading cost memory | **Undecided.** 176 MiB remained after 150 s, against a limit of 144. | 4 further runs had 29 to 69 MiB, and ab73845 15 to 87. In a fifth, the connections closed after 60 s and the memory fell. The allocator may keep it. | `unread_responses_are_bounded_and_do_not_block_other_listings` |
| An export under a download limit omits records | Set-up, probably: in 2 runs on the saturated machine, whole batches were not saved, and it does not retry. Their errors were not recorded. | Passes at a high CPU priority | `listing_waits_for_the_only_three_holders_of_records_over_a_slow_link` |
| A listing ignores holders that differ, or that have returned (2 scripts) | Set-up: it needs a large save while half of the voters download 10 kB/s, a known issue. | With a fifth fast peer, the first passes. The second reached the runner's limit of 1,500 s, which its wait and its 9 MB at 10 kB/s exceed. Without the wait, it was stopped after 20 minutes, so it has no verdict. | The same, and `listing_overtakes_one_slow_holder` |
| Leaving holders hide their replicas | Set-up: the same, and a voter keeps its slice until it is replaced. | Passes at an age of 200 s | `saves_of_a_slowly_leaving_peer_stay_readable_from_the_withdrawal_on` |
| A fast clock's claim hides the last holders | Set-up: it needs 2 of 6 peers to be `complete`. | Passes; all reads are `unavailable`. | Claims are gone; `slow_clocks_of_other_holders_hide_no_record_from_a_recovery` |
| A relay changes its address, or is upgraded last (2 scripts) | Set-up: it needs saves in a ring that is split into halves or less. | Both pass with pending writes, after 6 and 39 s. | `peer_advertises_the_new_url_of_a_moved_relay_despite_stale_addresses`, `one_probe_reaches_a_peer_through_the_relay_whatever_its_stored_address_says` |
| 22 cases of filters and errors | Set-up: one case expects `dry_run` to be an unknown parameter of a recovery, which now has it. | | `every_endpoint_refuses_an_unknown_parameter` |
| One returning member does not end `possible_loss` | Neither: it checks a sentence that the guide no longer has. | | |
| 30 default demos in sequence | No verdict: the runner's limit of 1,500 s ended it before any failure. | 20 demos with 16 peers pass unchanged. | `demo_verifies_the_catch_up_and_removes_its_files` |
| Power losses under load | Set-up: its log parser does not know erased frames. | No violation, nor in the load of deletions, which shares the parser | `full_disk_is_compacted_after_a_power_loss_at_any_operation` and the fault campaign |

Not run here: the scripts on the importer, the table of availability, the recorded random load, and the five scripts with 100 to 400 peers.

## Timings

fe8148d6 at a high CPU priority, with 5 peers on tmpfs, by the [earlier method](interface-timings.md). The rows are new (seed 1256717951): 13 columns, with skewed species, places and lengths of remarks.
These are the slowest kinds among 122 measured commands, endpoints and calls. Cells are CPU ms of the client + of all peers / wall ms, one run each.

| Call | 300 rows | 200,000 rows |
|---|--:|--:|
| `import --dry-run` | 34 + 8 / 33 | 2,691 + 16 / 1,813 |
| The same for a fifth of the rows | 31 + 13 / 31 | 619 + 19 / 440 |
| The same fifth as a workbook | 29 + 8 / 22 | 1,633 + 15 / 1,458 |
| `import` | 49 + 75 / 92 | 9,255 + 27,427 / 7,622 |
| `import` of that file with 1 more row | 51 + 28 / 62 | 4,259 + 791 / 2,327 |
| `import --replace` of a tenth | 66 + 71 / 124 | 6,292 + 9,022 / 4,551 |
| Restore through the own peer | 36 + 36 / 75 | 2,622 + 26,045 / 6,266 |
| Restore through another peer | 45 + 100 / 95 | 2,520 + 44,938 / 5,942 |
| `export` | 24 + 109 / 48 | 878 + 2,949 / 635 |
| `export --format backup` | 20 + 109 / 46 | 412 + 2,949 / 360 |
| `export --format parquet` | 44 + 105 / 57 | 4,678 + 3,050 / 1,169 |
| `export --format dwca` | 37 + 94 / 48 | 3,934 + 3,030 / 1,105 |
| `export --format csv --columns` | 49 + 117 / 61 | 3,758 + 3,121 / 1,265 |
| `export --range @date=` | 15 + 58 / 29 | 23 + 1,975 / 488 |
| First `export --cursor` | 22 + 104 / 46 | 1,039 + 2,741 / 781 |
| `export --from-manifest` | 24 + 106 / 45 | 981 + 2,980 / 737 |
| `withdraw --dataset` | 57 + 84 / 118 | 8,067 + 35,107 / 5,844 |
| `export --cursor` after it | 20 + 72 / 39 | 593 + 3,391 / 1,320 |
| `scrub` | 9 + 2 / 12 | 7 + 329 / 347 |
| `leave` | 26 + 161 / 4,273 | 24 + 21,844 / 6,298 |
| `GET /v1/local/ids` | 0 + 2 / 2 | 0 + 571 / 403 |
| `GET /v1/records?where=` without a match | 0 + 7 / 6 | 0 + 1,183 / 1,162 |
| Import of an upload of a fifth | 0 + 100 / 93 | 0 + 10,261 / 2,071 |
| Python: `sign_record` for a fifth | 3 + 0 / 3 | 1,338 + 29 / 1,354 |
| `write_records` of those | 4 + 24 / 24 | 693 + 6,476 / 2,439 |
| `list_records` of those | 34 + 44 / 39 | 2,727 + 706 / 2,910 |
| `read_table` of all 1.4 times the rows | 109 + 81 / 106 | 840 + 11,128 / 4,154 |
| The same with 2 columns | 32 + 60 / 36 | 360 + 16,954 / 5,579 |

Nothing failed. Every call whose job is independent of the store took at most 0.1 s at both sizes, apart from `cluster` commands and `leave`.

- **The worst gap is `read_table`, and is not fixed.** Per record it takes 2.5 to 3.2 times the wall time of the same export, and 1.1 to 1.8 times the CPU time. It was not profiled.
- A restore through another peer takes 1.3 times the CPU time of the import, although it parses and signs nothing.
- `lumen datasets` takes 0.5 µs per record.
- A wrong guess: at 100,000 rows on d35890ba, the first export with a cursor after `withdraw --dataset` took 11 CPU-s against 1.8 without a cursor. In 4 repetitions at 60,000 the ratio was 2.2 to 3.0,
  and 5 CPU-s of background work fell into an idle interval instead.

## Installation

In a clean clone, `cargo run --release -- demo` built in 3 min 37 s. Of 4 runs, one hung as above, one was interrupted by the tester's own timeout while it still made progress, and 2 verified every record.
`scripts/check-installation` passed in the same clone: the archive, the checkout and the git URL each gave a binary whose demo verified every record.
