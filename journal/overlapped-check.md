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
| A source sends its `Summary` with its last batch once the counts show that it lacks nothing | From the last batch to the end of a forwarded unit | 110 to 125 ms | 15 to 40 ms, the fsync |
| A voter with outdated stamps is asked again at once, and gets the histories in parallel | One repetition with a forwarded voter | 340 ms and a delay of 100 ms | 170 ms |

## What failed

- **Trusting stored voters that seem online** (simulation). The check skipped the request for histories if the stored voters would be a quorum. After a merge they are
  online but outdated, so both they and their successors were asked: 22 rounds per peer against a limit of 20. It now awaits the first answer, for at most 200 ms.
- **Canceling the work of an outdated voter.** Its ballot still counts in the ranges that did not change, and the cancellation also ended a fetch that other voters waited for.
- **Stamps only with the finished work** (simulation). A peer that downloaded for minutes from its voters learned their newer history only at the end.
- **Smaller units as sources become free** (9d716af8). Each source got its next unit shortly before it needed one, and units shrank toward the end. `peak_week` took 6.3 to 7.7 s in
  6 real runs, with 60 to 87 rounds and 69 MB instead of about 45 rounds and 67 MB: each stream repeats the table of authors. It also failed a simulated limit, and was reverted.

Three simulations had passed by their timing. One let a mock join while the founder was the sole voter. One restored two images among 8 voters, which tolerate one.
The third read right after `lumen recover`, which returned up to 3 s before the holders had made a lineage of wiped voters dormant; a recovery now waits for that.
