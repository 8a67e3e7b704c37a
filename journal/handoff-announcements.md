# Absence during a handoff

## Problem

Readers ask only holders, so a record whose every replica is pending handoff was `not_found`. A [merge](ring-merge.md) prevents
that by uploading before it withdraws. A review found the gap: cut-off peers that restart connected detect no merge. By reading,
the guard also lapses beyond a view of 256 peers and after 10 minutes.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Treat each restart as a merge | A restarted peer does not know who was in the other ring, and the other two cases remain. |
| Announce IDs | 600 ID prefixes for 12 holders each are 115 kB, or 4 s on the uplink below (arithmetic). |
| Announce a range for every handoff | Each ordinary shrink or departure would make misses `unavailable`. |
| Announce a range, only after a restart, epoch or merge (44c28fd) | Misses near the pending records are `unavailable` too. |

## Results

Simulated: 5 of 60 peers are cut off, save 600 records of 2 kB, stop 620 s later, and restart connected on uplinks of 30 kB/s.
They have neighbors on the other side after 0.4 s. The others read 10 records a second and list the ring once a second.

| Seconds after the restart, seeds 2, 3 and 4 | Before | After |
|---|---|---|
| Last read that is `not_found` | 30.2, 34.5, 5.5 | 0.6, 0.2, 0.5 |
| Last listing that omits a record outside its uncovered ranges | 6, 18, 6 | 0, 0, 0 |

With 24 MB on uplinks of 15 kB/s and 30 minutes of reads (seed 2, only after the change), the last `not_found` came 0.6 s after a
restart and 0.1 s after a heal. The case beyond the view was not reproduced: 20 cut-off peers of 500 gave no late `not_found` even
before the change, and in two smaller groups the writes stayed `pending`.

In campaign seeds 910000 to 910099, 9.0% of the reads were `unavailable`, against 8.8% at c6aee06.

## A limit of one hour a day, removed

At first, a holder ignored a sender whose announcements had applied for an hour in a day. That traded a wrong answer for availability.
In simulation, a peer with 45 MB pending handoff and an upload limit of 10 kB/s was online and uploading after 65 minutes, and
its undelivered records were `not_found`. The limit also did not bind a malicious sender, which can take a new key every hour.

| Option | Verdict |
|---|---|
| Count only the time in which the sender delivers nothing | Not built. A pass goes in address order, so one holder can wait for most of it. |
| After the hour, ask the sender for each missed record | Not built. It adds a read path and does not help listings. |
| No limit | Chosen |

The limit had hidden a second fault. A replica with a future timestamp fails the round of its whole batch, so its range was never
delivered, and without the limit its misses were still `unavailable` after 10 minutes, with nothing to end that. Handoffs and renewals now omit such replicas.
The first announcement includes them, because network time can be wrong directly after a start.

## Not solved

- The withdrawal does not wait for the announcement. That is one datagram within the view, but needs a look-up for each part of
  the ring beyond it.
- Any ticket holder can make misses `unavailable` for as long as it renews a false announcement.
