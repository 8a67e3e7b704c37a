# The last second of a catch-up on home links

Three runs of `peak_week` had a median of 8.72 s, against 8.38 s at the `baseline` tag. That comparison did not repeat: with seven runs each, at the
same time, the median was 8.18 s before the pacing change below and 8.88 s at the tag. Single runs vary by more than the gap, so the question
became where the time beyond the link's 6.8 s goes. Figures are from real processes on emulated home links.

## Timeline

The shaper's byte counter, read every 100 ms, showed a full downlink except at both ends.

| Part | Seconds |
|---|---|
| Handshake, discovery and slow start | 0.5 |
| A partly idle downlink after the first source has finished | 0.2 to 1.0 |
| Cross-check | 0.09, or 0.30 in the half of all runs in which it finds a record |

The first source finished 0.7 to 2.6 s before the last, and the earlier it did, the longer the run took. Seven uplinks then failed to fill the downlink,
although five suffice. BBRv3 paces at its estimate and probes for more only every 2 to 3 s.

## Attempts

Transfer phase only, on a loaded Zen 5; four alternating runs each.

| Version | Seconds |
|---|---|
| Before | 7.46, 7.60, 7.70, 7.74 |
| A delay target that falls as the window grows, for equal shares | 7.53, 7.57, 7.60, 7.83 |
| Pacing at 1.5 times BBR's rate (9d10237) | 7.30, 7.37, 7.39, 7.45 |
| Both | 7.36, 7.38, 7.44, 7.47 |
| Both, at 1.25 times | 7.33, 7.36, 7.49, 7.50 |
| Both, and no preemption for speed while 5 sources are active | 7.39, 7.42, 7.42, 7.43 |

Only the pacing stays. The windows of BBR and of the delay limit still bound the queue. A queue that is too short for the delay limit drops packets
instead, so a lost burst removes the headroom for 2 s; only a unit test covers that, because the emulated queues hold 80 ms.

Wrong guesses:

- The cross-check was thought to find records that wait in the push buffer. Without the buffer it still found one in 8 of 18 runs. In the traces, pushes
  reach the returning peer only from about 1 s after its start, so the record is probably written before that. This is not fixed.
- Four times the additive increase of the delay limit gave 7.44 to 7.92 s.

## Bytes

A record takes about 160 B in a batch: 64 of signature, 71 of payload, 18 of author key, 6 of timestamp and 3.5 of author index and length.
Each byte is 0.04 s. Sizes are from one batch of the benchmark's records.

| Option | Saves, B | Verdict |
|---|---|---|
| 0 for a new author, and lengths as differences (4c735ef) | 1.5 | Kept; the wire ratio on loopback fell from 0.422 to 0.418 |
| Sorting a batch by timestamp | 2.2 | Rejected: shuffled rows of a GBIF export compress to 9% more than in their own order |
| zstd level 9 | 4.6 | Rejected: 6.2 µs per record against 0.9 |
| One author table per round | 5.6 within 10,000 records | Not built: batches could no longer be decoded in any order |

## Result and price

With and without the headroom, at the same time on a Zen 3. The last four rows have 50 writes/s and three runs.

| Case | Without, s | With, s | p99 write latency without and with, ms |
|---|---|---|---|
| `peak_week`, 7 runs | 7.95 to 8.36 | 7.63 to 8.09 | 125, 152 (84 writes) |
| `empty_disk`, 7 runs | 14.61 to 15.09 | 14.41 to 15.00 | 115, 121 |
| `peak_week` | 8.06 to 8.29 | 7.95 to 8.00 | 247, 247 |
| 1% loss | 8.49 to 9.51 | 8.28 to 8.48 | 244, 255 |
| A slow source | 8.32 to 8.63 | 8.13 to 8.71 | 466, 332 |
| 4 of 12 peers return | 19.5 to 21.3 | 18.8 to 20.4 | 341, 354 |
