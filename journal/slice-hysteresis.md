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

## Growing only where holders are missing

The answer above was half right: the start state causes the growth, but most of that growth was needless. A throwaway copy of the model with
adjustable rules (4,000 peers, data scaled to 40,000, one seed) reproduced 11.1, 3.4 and 2.0 MB and attributed them:

| MB per peer-hour | Day 1 | Day 2 |
|---|--:|--:|
| Growth while online | 8.6 | 2.5 |
| Growth at a restart | 2.5 | 0.9 |
| Of both, where every gained address had 12 or more holders already | 6.7 | 2.6 |
| Released by shrinking | 0.03 | 0.3 |

So shrinking is not the cause. Each slice rises to the maximum of its required length, whoever else holds those addresses.

The last column below is the price. It is the expected number of ranges, on a ring of 40,000 peers, that are left with under 6 holders if
5% of the peers fail at once at the low point of the first night (arithmetic on the model's coverage). The total is the MB per online
peer in 3 days, first slices included.

| Rule | Days 1, 2, 3 | Total | Minimum coverage | Ranges under 6 |
|---|---|--:|--:|--:|
| The 12 nearest machines always grow | 11.1, 3.4, 2.0 | 889 | 8 | 0.03 |
| No shrinking at once after the first hour | 11.1, 3.2, 1.7 | 878 | 8 | |
| A long grace period of 1 to 2 hours, also at a restart | 8.3, 2.9, 1.7 | 805 | 8 | |
| Only the 10 nearest grow | 6.9, 2.6, 1.6 | 762 | 8 | |
| The 12 nearest grow, if an address has under 10 holders | 7.1, 2.4, 1.6 | 760 | 8 | |
| The 10 nearest, if under 10 | 5.5, 2.1, 1.4 | 709 | 8 | 0.27 |
| **The same, only through the last such address** | 5.1, 2.0, 1.3 | 696 | 8 | 0.30 |
| That rule with 12 for both numbers | 8.0, 2.5, 1.6 | 784 | 8 | 0.05 |
| With 11 | 6.3, 2.2, 1.5 | 735 | 8 | 0.10 |
| With 9 | 3.6, 1.6, 1.1 | 643 | 7 | 2.7 |
| With 8 | 2.3, 1.2, 0.8 | 596 | 6 | 22 |
| With 9; peers online for 6 hours grow as one of the 12 nearest, if under 10 | 4.3, 1.6, 1.1 | 663 | 7 | 0.68 |
| The 12 nearest, only over addresses under 10 that adjoin the slice | 5.1, 1.6, 1.0 | 677 | 6 | |
| The old rule, with first slices of 1.5 times the required length | 4.4, 2.2, 1.5 | 935 | 9 | |
| The chosen rule, with first slices of 1.25 times | 2.6, 1.3, 0.9 | 733 | 8 | 0.20 |

We chose 10 (cf77258), the highest threshold that meets the target over the 3 days. The real rules at 40,000 peers then moved 5.0, 2.0
and 1.3 MB, or 2.79 over the run instead of 5.5; seeds 2 and 3 gave 2.82 and 2.81. The minimum coverage fell from 8 to 7, and the mean on
day 3 from 21.4 to 17.2. With an empty disk at 10% of the starts, day 10 moves 1.3 MB instead of 3.7. Simulator seeds 600000 to 600299 passed.

The 4 nearest machines still grow at any coverage. A distant holder withdraws only when 4 nearer ones are complete, so otherwise each
could wait for the other.

Day 1 alone still misses the target, and two rules that meet it were rejected:

- A threshold of 8 reached the coverage limit of 6 at only 4,000 peers.
- A longer first slice raises the total by 5%. It only moves bytes out of the measure.

Little else is left. An idealized repair, which copies single addresses to the nearest peer without them and never adds a surplus copy,
moved 7.5, 4.2, 2.9 and 1.8 MB on day 1 to keep 12, 10, 9 and 8 holders.

## The model over 10 days

From `lumen-sim scale slices`, seed 1.

| Day | Mean coverage (target: at most 26) | Minimum coverage (target: 6) | MB moved per peer-hour (target: 3) |
|---|---|---|---|
| 1 to 3 | 15.8 | 7 | 2.8 |
| 1 | 13.9 | 7 | **5.0** |
| 2 | 16.2 | 7 | 2.0 |
| 3 | 17.2 | 7 | 1.3 |
| 10, with `--peers 2000 --days 10`, data scaled to 40,000 | 19.5 | 8 | 0.4 |
| The same with an empty disk at 2% of the starts (`--new-peer-percent 2`) | 18.7 | 8 | 0.6 |
| The same at 10% | 17.2 | 8 | 1.3 |

Seeds 2 and 3 give the same first row. All slices start at exactly their required length, and the first night forces
many to grow, so day 1 alone misses the data target.
