# Dictionaries for a whole stream

## Problem

The large catch-up cases are bound by the downlink, where each byte of a record costs `peak_week` 0.04 s. After [the columns](batch-columns.md) a record had 125 B in a batch
and 135 B on the link, against a target of 120. Each batch repeated its frequent values, and a date was sent both in the payload and as the timestamp.

## Changes

The encoder and the decoder of a stream now keep state. Figures are bytes per record from `lumen-bench codec`, in one process on a loaded machine.
The real files are as in [batch-columns.md](batch-columns.md#other-data), and have the corpus's random authors and timestamps.

| Payloads | Before | Now | Without sorting | Encode, µs before and now | Decode, µs |
|---|---|---|---|---|---|
| Reference corpus, 31,250 records | 125.2 | 115.9 | 117.1 | 0.80, 1.16 | 0.31, 0.42 |
| The same, 625 records | 137.9 | 132.0 | 133.1 | 0.64, 0.98 | 0.29, 0.44 |
| Mixed files, shuffled | 117.8 | 106.2 | 107.2 | 1.57, 1.97 | 0.55, 0.68 |
| GBIF download, in its order | 107.6 | 102.4 | 101.2 | 1.86, 2.48 | 0.61, 0.87 |
| Butterflies, in their order | 88.0 | 87.6 | 87.0 | | 0.26, 0.26 |
| Bioblitz, in its order | 106.5 | **107.5** | 105.0 | 1.19, 1.48 | 0.45, 0.60 |

| Change | Gain on the corpus |
|---|---|
| A column's dictionary lasts for the stream | About 3.5 (arithmetic), and most of the gain on the real files |
| A date is XORed with its record's timestamp | About 3.5 (arithmetic). An import takes the timestamp from that date; the files above cannot show it. |
| Author references, and the last byte of each signature, are compressed | About 1 (arithmetic) |
| A batch is sorted by timestamp | 1.2 |

Sorting costs rows in the order of their file up to 2.5 B. Such rows have one author, unlike in this benchmark, so a batch whose authors come in runs is not sorted.

The price is order: a stream's batches are encoded and decoded one after another. That allows 2 million records per second and stream at the receiver, and 16 streams run at once.

## What remains

Of the 115.9 B, by arithmetic: signature 63.5, occurrence ID 16, author 10, remarks 9, coordinates 7.5, timestamp 4, name and taxon ID 2.5, others 3.

With real processes a record took 121 to 122 B on the link in two runs without preemption, which had [rarer acknowledgements](transfer-start.md). Those were 1.1%, so the limit is now about 123 B, and
[preemptions](link-shares.md) make it 124 to 131. **The target of 120 B is missed.**

The next step is the authors' keys, 8.5 B, which each of 16 streams repeats. A stream could send 6 B of a salted hash, and the receiver ask for the keys that no stream has delivered: about 3.9 B less (arithmetic).
It needs two frames, batches that wait for an answer, and full keys near the end of a stream. It was not built.
