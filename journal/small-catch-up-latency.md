# The round trips and the tail of a small catch-up

## Problem

At c54d1c23, nearly all missed targets were those of peers without UDP, and of runs with a disturbance. [The phases](where-the-time-goes.md) did not say which round trips could go, so I traced
about 250 real runs of `lumen-bench catch-up`. They showed two chains after the view, each of which had to be shortened before the other's gain appeared.

| Chain | Round trips at c54d1c23 | Now |
|---|---|---|
| Transfer: request, difference, records | 2 | 1, if the difference is small or its size is known |
| Check: histories, sketches of voters behind NAT, the records that no source had | 1 + 2 + 1 | 2 + 1 |

Figures are from real processes on a shared machine with a load average of 25 to 100, unless they say simulated. The wire format changed, so the series did not alternate, and
the layout of the public peers varies between them. Each gain is therefore read from its step in the traces. Times count from the start of the process.

## Each change's gain

| Change | Step | Before | After |
|---|---|---|---|
| A unit's request has a sketch of 64 sums, so the source decodes, and sends the records with its response | `overnight`, the first batch; behind NAT, and without UDP | 468, 725 ms | 397, 636 ms |
| The senior holders are asked for their sketches while the histories are fetched. Their ballots omit the histories. | The sketches of voters behind NAT | 525 ms | 450 ms |
| The histories come from a public holder, also if it has not responded yet | Their request, without UDP | 170 ms | 90 ms |
| Later requests have up to 100 sketches, sized from the first responses | A moved unit of `ordinary_week`, from its start to its first batch; direct, and forwarded | 185, 370 ms | 140, 210 ms |
| The same for the rest of a preempted unit, from its announced count | A part of a unit of `peak_week`, without UDP; medians of 72 and 320 | 0.68 s | 0.46 s |
| Before the first response, units are reserved for the public holders that are being dialed | Units of the first connected holder of three | 16 | 6 |
| A round excludes the records that were fetched from voters. Uploading them had delayed the source's summary. | The end of a late, forwarded unit | 70 to 105 ms | 10 ms |
| Ballots that arrive together share one listing of the voters; a voter's missing records are looked up among the last ones received | From the end of the transfer to `complete`, `ordinary_week` | 35 to 55 ms | 7 to 13 ms |
| Views are compressed | The end of the join without UDP; medians | 475 ms | 451 ms |
| Two auxiliary TCP connections need no probe of the MTU, and so carry a part of the view | The same; 10 of 16 views took one window. The total did not fall: 0.78 against 0.80 s, at a load average of 390. | 451 ms | 392 ms |
| A small unit is stalled after 2 response times, instead of 4 round trips and 200 ms. QUIC's first sample had included the TCP handshake. | From a dead source's last packet to the new round, without UDP | 880 ms | 260 ms |
| A gap in an exchange's response is requested 15 ms after its last fragment | A lost fragment of the view; by arithmetic | 480 ms | 95 ms |
| A round that uploads is not taken for stalled while the own uplink is busy | 8 MB in each direction; simulated | 7.4 s, 3,921 of 2,000 records sent | Under 2,100 sent |

The transfer became one-way soon after, so the exclusion of fetched records and the rule for uploads were removed again. b8cceed7 has both.

## Result

Medians and maxima in seconds, with the number of runs. Each cell is one series. [The final measurement](where-the-time-goes.md#with-fewer-round-trips-7c511f11) has 312 runs per case, and shows a smaller gain.

| Case | Kind | c54d1c23 | After |
|---|---|---|---|
| `overnight` | Port-restricted | 0.67, 0.70 (6) | 0.52, 0.54 (6) |
| | No UDP | 1.05, 1.15 (6) | 0.78, 0.93 (30) |
| `ordinary_week` | Port-restricted | 0.79, 0.81 (4) | 0.74, 0.76 (6) |
| | No UDP | 1.18, 1.25 (4) | 1.04, 1.13 (24) |
| `ordinary_week`, a source dies | No UDP | 1.66, 2.26 (6) | 1.15, 1.57 (4) |
| `ordinary_week`, 1% loss | Port-restricted | 1.36, 1.55 (6) | 0.91, 0.95 (4) |
| | No UDP | 1.51, 1.94 (6) | 1.34, 1.55 (4) |
| `ordinary_week`, a slow source | Port-restricted | 0.84, 1.56 (6) | 0.79, 0.91 (6) |

`overnight` without UDP moves about 9% more bytes: holders that turn out to be no voters are asked too.

## The end of a forwarded transfer

Without UDP, the public sources of `peak_week` idle for 2 s, while forwarded ones deliver 0.55 MB/s each. I expected earlier preemptions to help. Six settings alternated against the same sources on a machine without other work, in four copies:

| Uplinks dialed | Split below this many busy uplinks | Parts | Threshold | Runs | Median, maximum | Link bytes per record |
|--:|--:|--:|---|--:|---|--:|
| 10 | 8 sources | 8 | 4 median round trips | 20 | 6.90, 7.24 s | 125.5 |
| **8** | **5** | **3** | **The same; kept** | 20 | 6.81, 7.24 s | 125.1 |
| 8 | 5 | 3 | 2 round trips of the nearest idle source | 20 | 6.81, 7.57 s | 127.6 |
| 8 | 7 | 4 | The same | 20 | 6.84, 7.58 s | 129.6 |
| 10 | 6 | 4 | The same | 19 | 6.87, 7.53 s | 129.8 |
| 10 | 8 | 3 | The same, and 0.7 of the downlink's time | 17 | 7.38, 7.71 s | 136.9 |

A preemption costs in bytes what it gains in balance. Taking work from a source without canceling its round is the untried option.

## Offline peers in referrals

A distant contact named 4 public peers from routes that can be an hour old. If all were offline, the search asked them again for the view, in turn. Now a contact names 8. The nearest 4 are contacted at once,
and the others after 1.5 response times. Only responders are asked for the view, and a return doubles its parallel queries at each hedge.

Simulated, `lumen-sim scale returns --peers 600 --returns 100 --survival-divisor 12 --dead-percent 60`, one run each. Seconds until the neighborhood is known:

| Kind | Returns | Before: mean, maximum | After |
|---|--:|---|---|
| Public | 21 | 0.36, 1.89 | 0.31, 0.48 |
| Port-restricted | 65 | 0.35, 2.32 | 0.33, 1.40 |
| Symmetric | 10 | 0.39, 0.64 | 0.35, 0.56 |
| No UDP | 4 | 0.85, 2.08 | 0.47, 0.63 |

The slowest port-restricted return is as slow without dead peers. Its first batch probably has no survivor, and the second follows after 1 s. The third layout of the real benchmark was not run again.

## Wrong guesses

- **The view as the first request over TCP** was to save a round trip. Alone it saved 10 ms, because 18 kB need two of TCP's windows. It needed compression and further connections.
- **Asking every complete holder early** asked 50 peers instead of 22, and the requests filled the uplink for 25 ms. Holders of under a tenth of the slice now wait for the histories.
- **A voter's missing records have recent timestamps.** The scan of the index remained in the profile. A source's last records are the better guide.
- **`fsync_ms` was the largest step among 4,000 peers,** at 294 ms. It counted every moment with any append in flight, which is the whole transfer. It now counts only what follows the transfer.
  A return of 10,000 records takes 35 group commits of 2 fsyncs on one core with a fast disk; a slow disk makes the groups larger. On a shared core they still cost about 4 ms each.
- **Pacing the appends** (72fd71bc) released them together every 60 ms, so that they would share a commit. On one core, 8 real runs still had 17 to 36 commits: each thread finished its fsync before the next ran.
  It was removed. The batches would have to become one append.
- **An end of the early preemptions after 3 slow sources** was to relieve rate-limited peers. Simulated, 20 peers at 10 kB/s had 130 preemptions without it and 134 with it.
- **Timing on a tmpfs.** The first append took 60 to 90 ms there, and hid the first gains.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Voters attach their latest records to the sketch | The last round trip of `overnight`: 85 ms, or 170 ms without UDP | About 40 kB of duplicates, and the response would exceed what an unvalidated address may receive. |
| Sketches for 10,000 records in the first requests | 80 ms of `ordinary_week` | The size is unknown then, and `overnight` would upload 64 kB for nothing. |
| The initiator's latest timestamp instead of a sketch | The same round trip, also in `peak_week` | A killed peer lacks some earlier records too, so it would mostly help the benchmark's corpus. |
| Counting a quorum under the histories at the time of its stamps | 170 to 430 ms in a check that meets a change of voters | It would ignore a newer history, on which the protection from old disk images partly rests. |
