# The check during the transfer

## Problem

A catch-up asked its voters only after the last record. At 1.5 writes/s they nearly always differ from the peer by a record in flight, and a short round
then took 3 round trips with the fifth fastest voter, which is usually behind NAT. That was 240 to 280 ms in the median of real runs, and up to 0.7 s
([where the time goes](where-the-time-goes.md)). Since most holders get new records in batches, up to 32 such differences are normal.

## Options

| Option | Round trips after the transfer | Verdict |
|---|---|---|
| Send the own sketch after the transfer; each voter replies with the missing records | 1, with the fifth fastest voter: 160 ms | Not built. Each record would arrive from up to 9 voters. |
| Each voter attaches its recent arrivals to an early ballot | 0 | Not built. By arithmetic, 32 records from each of 9 voters are 130 kB, and most arrive from a source too. |
| Voters leave out what arrived after the process started | 0 or 1 | Rejected [before](catch-up-under-quorums.md#decisions): it compares clocks. |
| An early ballot with a digest and a sketch of 64 sums, compared locally; missing records are fetched by tag | 0, or 1 with the nearest voter: 80 ms | Chosen |

The ballot may be early because `complete` promises only the records that were saved before the start. The sketch merely finds the difference. The proof is the salted
root digest: the own hash, minus the own further records, plus the fetched ones. A collision of tags, 64 differences or over 32 KiB of records lead to the former round.
The same probe replaced the proposer's, and with it the omission of uploaded IDs inside `Round`.

Concurrent collects claim tags, so each record comes from one voter. A voter claims after an eighth of its response time, which lets the nearest win without a coordinator.

## Each change's gain

Real processes in the home network, on a machine with a load average of 40 to 550. The series did not alternate, so each gain is read from its step in the traces.

| Change | Step | Before | After |
|---|---|---|---|
| Early sketches | From the end of the transfer to `complete` | 240 to 280 ms (median) | 2 to 70 ms without a missing record, 100 to 130 ms with one |
| A source sends its `Summary` with its last batch once the counts show that it lacks nothing | From the last batch to the end of a forwarded unit | 110 to 125 ms | 14 to 25 ms |
| A voter with outdated stamps is asked again at once, and gets the histories in parallel | One repetition with a forwarded voter | 340 ms and a delay of 100 ms | 170 ms, by arithmetic |
| A voter lists its latest arrivals, which are fetched during a long transfer | From the end of the transfer to `complete`, in `ordinary_week` | 150 to 260 ms in nearly every run, since pushes are batched | 30 to 60 ms in 3 runs of 4. About 50 records arrive twice, at most 0.8%. |
| One scan of the index for the tags of all voters | The comparisons, with about 30 voters | 50 to 200 ms of all 4 cores | Mostly 30 to 50 ms until `complete` |
| Uploaded records are left out by arithmetic, instead of being removed from a copy of the index | `equal_counts`, first run of each build: the check; peak memory | 503 ms; 191 MiB | 125 ms; 55 MiB |
| 7 sources instead of 10 until the difference is known to be large | `overnight`; `ordinary_week`. Medians of 14 alternating runs, between builds that also differ elsewhere | 387 kB, 0.73 s; 1,885 kB, 0.82 s | 372 kB, 0.71 s; 1,827 kB, 0.80 s |

## Result

The benchmark's defaults: 18 holders, a cold page cache, a join by referral, all kinds of peer, and a holder killed in one run of five. Both builds had seed 5, ran partly at the same time
on a shared machine, and differ also in [the join](join-round-trips.md), the transport and the write path. The new one, b46475a7, lacks the last two rows above.

| Case | Build | Runs | Median | 90% | Maximum | Over the target | Bytes, first 20 runs | CPU |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `overnight` | e0351611 | 20 | 0.95 s | 1.43 s | 1.66 s | 5 | 326 kB | 0.39 s |
| | b46475a7 | 100 | 0.71 s | 0.90 s | 1.02 s | 3 | 355 kB | 0.54 s |
| `ordinary_week` | e0351611 | 20 | 1.32 s | 1.85 s | 2.25 s | 18 | 1,940 kB | 0.69 s |
| | b46475a7 | 100 | 0.92 s | 1.15 s | 1.82 s | 9 | 1,915 kB | 0.87 s |

**Both targets are missed at the p99**, and `overnight` costs 9% more bytes, of which fewer dials have since saved about 4 points. The CPU times are from differently optimized builds.

## What limits the p99

- **Peers without UDP**, 5 of the 9 slow runs of `ordinary_week`. They know the neighborhood after 0.47 to 0.6 s, and forwarded sources deliver 0.5 s later still. With two public holders, the transfer
  is then bound by two uplinks and TCP's slow start, and takes 0.6 to 0.7 s. In `overnight`, a record that only forwarded voters have costs them 170 ms more.
- **A change of voters during the check**, probably the other 4: the three slowest had 74 to 93 sketches instead of about 30. Each proposer changes its own range, so stamps differ for over a second after a holder has died,
  and each repetition can find a newer record. Counting any quorum with equal stamps would end that, and seems safe because the other ballots could have been lost. It would ignore
  a newer history that the peer has seen, on which the protection from old disk images partly rests, so it needs the model check first.
- **A slow source** keeps a small unit for about 0.9 s: `ordinary_week` took 1.7 s in 3 of 8 runs of an earlier build. A lost fragment of the view costs the 400 ms of a retransmission.

Not built: sketches in a unit's first request, sized from the density that the first responses show. By arithmetic, that saves a moved unit one round trip for 1.3 kB.

## What failed

- **Trusting stored voters that seem online** (simulation). The check skipped the request for histories if the stored voters would be a quorum. After a merge they are
  online but outdated, so both they and their successors were asked: 22 rounds per peer against a limit of 20. It now awaits the first answer, for at most 200 ms.
- **Canceling the work of an outdated voter.** Its ballot still counts in the ranges that did not change, and the cancellation also ended a fetch that other voters waited for.
- **Stamps only with the finished work** (simulation). A peer that downloaded for minutes from its voters learned their newer history only at the end.
- **Smaller units as sources become free** (9d716af8). Each source got its next unit shortly before it needed one, and units shrank toward the end. `peak_week` took 6.3 to 7.7 s in
  6 real runs, with 60 to 87 rounds and 69 MB instead of about 45 rounds and 67 MB: each stream repeats the table of authors. It also failed a simulated limit, and was reverted.

Three simulations had passed by their timing. One let a mock join while the founder was the sole voter. One restored two images among 8 voters, which tolerate one.
The third read right after `lumen recover`, which returned up to 3 s before the holders had made a lineage of wiped voters dormant; a recovery now waits for that.
