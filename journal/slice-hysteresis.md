# When a slice shrinks at once

## Problem

The first rule shrank a slice to 1.5 times its required length as soon as it exceeded 3 times. `lumen-sim scale slices`, with a
daily swing of 25% in the online count, moved 5.2 MB per peer-hour on day 3, against a target of 3.

The first guess was that slices were still growing from their initial lengths. A 21-day run refuted it: the figure stayed between
4.5 and 5.2. The distance to the 12th successor varies by 29% (one standard deviation) from churn alone. With the daily swing on
top, a slice sized at night often exceeds 3 times its daytime requirement, is cut, and grows again the next night.

## Options

Model, 2,000 peers, data scaled to 40,000. The factor applies after a peer's first hour.

| Factor | MB per peer-hour, day 3 | Day 10 | Mean coverage, day 10 |
|---|---|---|---|
| 3 | 5.2 | 4.9 | 20.3 |
| 4 | 2.9 | 2.2 | 22.8 |
| 5 | 2.0 | 1.2 | 23.8 |
| 6 | 1.7 | 0.75 | 24.3 |

## Decision

5, which leaves a margin on both the data target and the coverage limit of 26. A peer's first hour keeps the factor 3, so that
the early peers of a fast-growing network release their long slices.

The cost: a group that was cut off with more than a fifth of the peers keeps its longer slices for a day after the heal. Before,
that applied to groups of more than a third.

## Is day 1 only the start state?

Yes. The model starts every slice at exactly its required length, and the first two days build the hysteresis margin once. A new peer
does the same, so the steady cost depends on turnover. With `--peers 2000 --days 10`, data scaled to 40,000:

| `--new-peer-percent` | Day 1 | Day 2 | Day 3 | Day 10 |
|---|---|---|---|---|
| 0 | 11.2 | 3.5 | 2.3 | 1.0 |
| 2 | 11.3 | 3.9 | 2.8 | 1.6 |
| 10 | 11.4 | 5.0 | 4.3 | 3.7 |

The [longer grace period](ring-merge.md#growth) lowered days 1 to 3 at full size only from 11.7, 3.6 and 2.2 to 11.0, 3.4 and 2.1.
Giving new peers a longer first slice would move the same bytes out of the measure, not off the wire, so it was not tried.
