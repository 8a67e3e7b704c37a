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

## Not solved

- The withdrawal does not wait for the announcement. That is one datagram within the view, but needs a look-up for each part of
  the ring beyond it.
- Any ticket holder can make misses `unavailable` for an hour a day. A shorter budget would fail slow, honest uploads.
