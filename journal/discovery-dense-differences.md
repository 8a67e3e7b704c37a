# Dense, consecutive and unlucky differences

## Problem

With sketches and 32-bit lists (3b1b30a), discovery missed 50x fewer bytes than Negentropy in four shapes, took 12 round trips
for half of one timestamp at 10 million records, and its worst scatter runs cost 22.8 and 14.3 B per difference against
targets of 16 and 11. The [lower bounds](discovery-results.md#lower-bounds) showed room in all but the empty disk.

Figures are from `comparisons/discovery`, in one process on an overloaded machine, at 1 million records unless stated. CPU
times that are compared ran at the same time. Tuning used seeds below 100. Three shapes were added as a check on overfitting:
a partition with the sides swapped, an even partition, and a week with 300 records on the other side.

## Result

Seeds 101 to 108; the worst scatter runs are from seeds 101 to 150. The new code is 4446f66.

| Case | Bytes before | After | Round trips before, after | CPU ms before, after |
|---|--:|--:|--:|--:|
| scatter of 100, worst per difference | 22.8 | 15.1 | 3.2, 3.0 | 8, **14** |
| scatter of 10,000, worst per difference | 14.3 | 9.5 | 3.4, 3.6 | 129, 119 |
| overnight | 2,377 | 1,632 | 2.0, 2.0 | 15, 15 |
| ordinary week | 45,512 | 44,767 | 2.0, 2.0 | 192, 149 |
| peak week | 173,678 | 131,164 | 3.0, 3.1 | 442, 423 |
| healed partition | 82,631 | 31,448 | 3.9, 3.7 | 142, 63 |
| healed partition, even | 123,664 | 41,514 | 3.4, 3.9 | 166, 74 |
| one timestamp, half missing | 2,152,213 | 601,925 | 3.0, 3.0 | 194, **224** |
| the same at 10 million | 21,280,593 | 5,989,334 | 12, 4 | 1,651, **2,315** |
| old history, 1,000 | 5,064 | 525 | 2.0, 2.0 | 31, 26 |
| old history, 100,000 | 5,084 | 4,400 | 3.0, 2.0 | 160, 177 |
| the same at 10 million | 447,440 | 4,655 | 3.0, 2.0 | 1,815, 703 |

One run of seeds 101 to 150 was traced to find the tag collision below, so the documented maximums are from 200 other seeds.

Real processes show no change beyond noise. These are alternating runs of `lumen-bench catch-up --records 200000`, as the median and the maximum:

| Case | Before | After |
|---|--:|--:|
| `overnight` | 0.59 (0.83) s, 27 runs | 0.55 (0.93) s, 27 runs |
| `ordinary_week` | 0.79 (0.96) s, 27 runs | 0.79 (0.96) s, 27 runs |
| `peak_week` | 2.54 (2.90) s, 6 runs | 2.26 (2.71) s, 6 runs |

## Each change

**Filters.** A list with 7-bit tags settles 99% of a dense difference at 9 bits per record. Short tags had been rejected because
a false match would cause a fallback round. Instead, the region now shrinks to the records that matched, and a sketch finds the
rest. This alone is the gain for one timestamp. It costs up to one round trip, and at first took `overnight` from 2.0 to 2.7 for
about 100 B, so an early one-sided region now needs a saving of 4 kB. At 10 million records, 2% matched falsely instead of
0.8%, because a filter had more buckets than addresses; one more ID byte in the bucket gave 5.99 MB instead of 6.40 MB. Filling a
message to 2.7 MiB instead of 2 MiB saved one round trip there.

**Histograms.** Twelve summaries estimate a two-sided difference to 40%, and both an overestimate and a failed sketch are expensive.
192 counts without fingerprints cost 250 B and estimate it to 10%. They also replace the root's 48 summaries, which is the gain
for `overnight`. With filters and histograms, a healed partition still cost 62 kB: the estimator looked for parts of the opposite
sign, and a 70/30 difference has none. Using the variance of the parts, with more parts per segment, gave 30 kB. The same estimator
had changed nothing with 12 samples.

**Recent segments for a large two-sided difference.** An even partition has nearly equal counts, so it looked like scatter.
Splitting off recent history gave 43 kB instead of 115 kB, and 59 ms instead of 142 ms (the latter also without the prefetch below).
The price is half a round trip for every two-sided difference above 2,048, scatter included. Partitions are the likelier cause.

**Gaps.** A histogram carries the sums of quanta and of their squares over 1/32 of the addresses. The difference of both sides' sums
gives the mean and variance of the missing timestamps. If the receiver has no record there, it names that interval, with no added
message. This is the gain for old history. The search reads the region, so it is skipped below one difference in 1,024 records.
The remaining 4.4 kB at 100,000 are the segments' histograms, which save 43 kB in `peak week`.

**Tag collisions.** The worst scatter run still cost 17.3 B per difference. The guess was an underestimate; the trace showed a
missing record with the tag of a shared one, after which the region was split and sketched again. Listing only the records with
the decoded tags gave 15.1.

**Growth after a failed sketch.** 1.3x instead of 3x outside time segments: 87 kB instead of 118 kB for the week with 300 extra records.

**CPU time.** The first version was slower in most cases (ordinary week 204 ms against 149, old history 107 against 22, in separate runs).
Every count and sketch of "all history before T" scanned the leaves for later records again; the region now keeps their handles.
Scans were bound by cache misses, one leaf at a time. Reading 16 leaves ahead gave, by itself, 104 ms instead of 141 for the
ordinary week and 10 instead of 16 for a scatter of 100.

## What did not work

- A scatter of 30 to 100 still takes about twice its former CPU time (3 to 7 ms more; at 10 million records 19 to 32 ms more, and 47 at 300
  differences). Fewer, larger sketches save bytes, but each decoded tag is searched in a larger region. Replacing the leaf scans by 32
  interleaved binary searches gave 9.8 ms instead of 11.0 at 100 differences, and its look-up table gave 139 ms instead of 109 at 10,000. It
  was discarded. At least three sketches for a large region cut 8.9 ms to 5.7 at 30 differences, for 70 B.
- Old history stays far from 50x, and the empty disk was not changed: omitting an empty side's digest would give 98 B, or 5.4x, by arithmetic.
- At 200,000 records, the week with 300 extra records rose from 64 kB to 97 kB. The cause was not traced.
- Extending a failed sketch instead of replacing it was not built. It takes two messages per attempt, and the targets were met without it.
