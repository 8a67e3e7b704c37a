# Fault test of retractions

The fault tester, a model that wrote none of the code, read the code behind each promise and aimed a fault at it. All figures are from real
processes, 4 to 34 peers on one busy machine, with a checker that shares no code with the product. The builds range from just before 0dc834a5 to 9c5ff52d.

## Finds

| Promise | Fault | Result | Control | After the fix |
|---|---|---|---|---|
| A retraction by another key has no effect | It arrives before its target, and an export with a cursor runs in between. | The cursor gained the target's ID, so no later export had the saved record. Exit code 0. | Without that retraction: exported | Exported |
| An import asks before it publishes a withdrawn row | The key is restored on a new peer and the row is the file's last, or the author returns on an old image. | Published again with exit code 0. With a timestamp column, the row was even shifted by 1 µs to avoid its retraction. | On the first disk: asks | Asks, in all 6 variants |
| Bytes leave the disks within 10 minutes | Peers of ab73845 hand off replicas, and are then upgraded. | After 620 s, 5 of 13 peers had 713 to 5,515 withdrawn payloads. | Without an upgrade: 8 s | 2 s |
| An author erases its copies when it starts | It starts in a minority, beside holders that have also missed the retractions. | Their confirmation ended its audit. 620 s after the heal it had 285 of 600 records, and served them. | Without the partition: 1 s | 2 s after the heal, also of a partition of 230 s |

All four are in the state beside the store: a cursor, a local list, an old log and an audit. The overwrite in place, which looked riskiest, failed in no run.

Open, and in the README:

- Restoring an older backup through a peer with a partial slice counted 201 of 600 withdrawn records as restored. That peer erased them after 112 s, and in another run 230 s.
- After `import --replace` was killed and the edit undone, a later edit was refused for about 900 "withdrawn" rows that were still published (2 of 2 runs with a key).
  The likely cause is that the list of withdrawn rows is saved before the retractions.
- `withdraw --dataset` also withdraws the rows that a later dataset shares, and its plan does not say so.

## What held

| Check | Extent |
|---|---|
| The guides, with 5 sample files of 15,814 rows | Corrected cells left every file of 6 peers within 6 s, and a cursor's copy followed. Manifests and `@date` were exact. |
| An overwrite torn at a random byte, then SIGKILL, with and without a snapshot; overwrites that fail with EIO | 87 tears in 3 runs, and 1 run with errors. No neighbor lost, no damage reported. |
| Power loss on ext4 during erasures | 64 cuts in 2 runs, of which 48 left an `erasure.state`. No loss, no damage reported. |
| Old images, a backup copied over a directory, offline holders, damaged targets, `leave`, `recover`, retractions pending in a partition | 600 withdrawn of 1,200 records on 14 peers. No 404. The slowest erasure took 326 s, at an author whose image had the records as pending. |
| Writes, withdrawals, reads and concurrent listings under kills, wipes, images, pauses and partitions | 6 finished runs of 82,000 to 159,000 saved records: 251 checks of `complete`, 356 listings, 51,000 reads. |
| Withdrawals during a catch-up | 8 catch-ups. Each was `complete` with every record or its retraction. |
| `import --replace` of 20,000 rows or more, killed with or without its peer; A to B to A; a restored key | Without a key column, the export and a cursor's copy equalled the file after each step. With one, they did until the refusal above. |
| All peers killed 0.5 to 16 s after departures and joins, and restarted in two groups | 12 rounds, no denial |
| Forgeries in batches of 2 to 5,000, such as errors that cancel, unreduced scalars and swapped contexts | 290 refused, 116,000 valid records saved |
| Small writes in a minority | 48 of 48 were on 4 disks within 30 s. |
| Repeated and nearly equal filters beside writes and withdrawals | 108 exact exports |
| 40,000 foreign retractions of one record | It stayed in every export. |
| `withdraw --dataset` of 1,000 and 20,000 rows | 0.7 to 1.3 times its import, 3 runs each. A round then cost 371 B. |

## Wrong guesses

- I expected a full quota to block a withdrawal. An author whose quota refused further imports withdrew 32,000 records.
- One load run was stopped while two authors kept withdrawn records. The script resubmitted failed retractions through another author, which is a documented limit.
- In another, 3 peers vanished without a log line, during a SIGSTOP. The shell that had started the run ended at that moment, and a stopped `sleep` gets SIGHUP in the same way.
  Their exit codes were not recorded. The same seed passed on a later build.

Not tested: NAT, slow links, wrong clocks, a million records, the web page, the Python client, and forgeries that arrive from a peer rather than a client.
