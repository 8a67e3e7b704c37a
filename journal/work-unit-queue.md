# A queue of work units

## Problem

A large difference was divided in advance into 16 equal units. Forwarded sources deliver a quarter to a half of what direct ones do, so the fast ones ended early, and
[preemptions cost in bytes what they gained in balance](small-catch-up-latency.md#the-end-of-a-forwarded-transfer). Smaller units were no remedy: each repeated the authors' keys, 8.5 B per record at 16 units.

## Design

- A round can name a running one as its `predecessor`. It finds its difference meanwhile, and then continues that round's dictionaries, so a further unit repeats no key. If the predecessor fails, the source starts with empty ones.
- Once the difference is known to be large, a source with over twice its share of rounds keeps only its share. The rest is a queue.
- Three round trips before the end of its round, a source takes its share, by its measured rate, of half of the remaining time. In the last 0.5 s it takes its share of all of it.
- A slow unit returns to the queue 1 s before that ends, and a stalled one after 5 s. Once the queue is empty, the [earlier preemption](catch-up-scheduling.md) applies.

| Not built | Why |
|---|---|
| A frame that shortens a running round | A source has up to 0.7 s of records in its buffers, and the new round would repeat the keys. |
| Short hashes instead of keys, [as considered before](stream-dictionaries.md#what-remains) | About 3 B more (arithmetic), for two frames and batches that wait for an answer |

## Measurements

Real processes, `peak_week`. The variants of one row group alternated against the same sources. Times are in seconds, and bytes are the link's per record.

| Variant | No UDP | Symmetric | Port-restricted | Bytes |
|---|---|---|---|---|
| In advance; a quiet machine | 6.39 to 7.02 (8) | 6.11 to 6.57 (7) | 5.70 to 6.16 (6) | 123 to 127 |
| The first queue, 01b0683a | 6.30 to 7.42 (8) | 6.19 to 7.33 (7) | 6.01 to 7.54 (6) | 127 to 129 |
| In advance; a loaded machine | 6.50 to 7.03 (4) | 6.26, 6.63 | 5.84, 5.86 | 124 to 126 |
| Only major sources have a share, 38174374 | 6.28 to 6.87 (4) | 6.04 to 6.49 (4) | 5.56, 5.78 | 120 to 123 |
| The same; a quiet machine | 6.08 to 6.72 (12) | 5.87, 6.17 | 5.50, 5.89 | 121 to 123 |
| **Half the smallest unit, and a last period of 0.5 instead of 1.2 s** | 6.09 to 6.48 (9) | 5.81, 5.96 | 5.55, 5.59 | 120 to 123 |
| Instead, twice as many forwarded sources | 6.24 to 6.50 (9) | 5.97, 6.01 | 5.76 | 119 to 125 |
| Both | 6.27 to 6.92 (9) | 5.87, 6.07 | 5.65 | 120 to 126 |

With a slow source, the final rules took 5.57 and 5.60 s against 5.91 and 5.99 s in advance. With a dying one they took 5.75 and 6.03 s against 5.92 and 6.00 s. The gain of the shared dictionaries was not measured apart from the queue's.

**The first queue was far worse:** `empty_disk` took up to 27 s. Holders of a tiny range finished their units after 0.2 s, every real source looked slow beside them, and two or three sources then did all the work.

## Slow and unequal uplinks

Simulated, with 10 sources of 0.12 to 0.48 MB/s, one run each. The simulator cannot discard the up to 1.25 MB that a canceled round has written, so it overstates the cost of a cancellation.

| Sources | Data | Limit | In advance | Queue |
|---|---|---|---|---|
| One public with 2.5 MB/s, the others behind NAT | 48 MB | 9 s | 18.8 s | 15.5 s |
| | 96 MB | 19 s | 36.7 s | 26.3 s |
| All public, so that they connect at once and nothing is queued at first | 24 MB | 8 s | 14.3 s | **18.4 s** |
| | 48 MB | 17 s | 25.7 s | **28.6 s** |

The third row took 23.7 s while every surplus round was canceled, and a slow unit as soon as its rate was known. The last two rows remain a loss, and were not measured with real processes.

## Other costs

- The peak memory is a few MiB higher. See [the targets](catch-up-targets.md).
- A source reads its log once for each unit, now 3 to 8 times instead of twice. The benchmark's sources read from memory, so that cost is unmeasured.

## A link of 5 kB/s

In a fault simulation, a catch-up of 240 records received 18 in an hour. The first batches of 16 rounds shared the link, all rounds timed out, and their successors waited behind the wasted bytes.
Each timeout before a round's first batch now halves the number of concurrent rounds, down to one, and each quick round doubles it. Simulated, 300 records of 4 kB then took 839 s, against a limit of 250 s.

Inferring a download limit from the received bytes did not help there. It left 2 rounds, which still refilled the link's queue as fast as it drained.
