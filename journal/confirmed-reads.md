# A hit needs a quorum

A read [returned withdrawn records](bugs/read-returns-withdrawn-record.md) in a healthy network. To return a record is to claim that its retraction is absent, and only a quorum can show an absence.

## Options

| Option | Verdict |
|---|---|
| Push retractions at once | Shortens the window, and does nothing for a holder that lost packets. |
| Leases that every holder acknowledges | Hits stay free, but withdrawals would wait for timers and depend on clocks. |
| `withdrawn` as soon as any peer returns a retraction | Unsafe without a copy: nothing then shows who the author is. |
| Ask the voters for the retractions of an ID, beside the first holder | Could save a round trip once the voters are known. But any key can sign retractions of an ID. A voter with too many would have to withhold its vote, so a stranger could keep a record unconfirmed. |
| **Get a copy, then ask the voters for the retractions with its ID, author and timestamp** | Chosen. Only the author can add to that list, and any one entry decides the read. |

Only the last was built. The others were rejected by reasoning.

- Voters send both forms. The one voter that two quorums share may lack the target, and so have only the unmatched form.
- The votes have their own tally, so that they never prove the record absent. The holder's ballot is the first of them, and names the voters.
- A voter reads its disk only if its index has an entry of a retraction's size at the address.
- After a retraction, the read still waits for the quorum, so that the answer has every saved one. Without a quorum it answers `withdrawn` anyway, and may lack a second retraction.
- Without a quorum the record is unconfirmed, after 3 s of silence. A peer that is paused, has no neighbor, or has been without a neighborhood for 3 s does not wait. A minority still asks its voters, because they may have the retraction.

## Cost

Real processes, `lumen-bench requests --peers 60 --settling-seconds 50 write:25@0 write:15@5 read:25@40 absent:15@40`, in the home network with round trips of 80 ms. Both rows are one development build, with the confirmation switched off for the first. They ran at the same time, once, on an overloaded machine. Packets and CPU time are those of all peers, less the idle rates.

| Hit | Packets | CPU | p50 | p99 | Round trips |
|---|---|---|---|---|---|
| Before | 2.3 | 2.5 ms | 84 ms | 180 ms | 0 in the own slice, 1 elsewhere |
| After | 16.0 | 6.4 ms | 170 ms | 419 ms | 1 in the own slice, 2 elsewhere |
| A miss, for comparison | 13.9 | 5.4 ms | 167 ms | 253 ms | |

A forwarder doubles a round trip, and 40% of these reads were in the own slice. At 15 reads/s, the release build of 0.3.0 had 1.8 ms, 85 ms and 206 ms, and the new development build 16.9 packets, 6.7 ms, 173 ms and 391 ms. The idle rate was too noisy for the first one's packets.

In simulation, `request_cost --peers 200`, a hit went from 86 to 168 ms at the median, and from 249 to 332 ms at p99. All peers sent 11.4 kB per hit instead of 9.1, and 13.7 kB per miss instead of 13.4. About 5.8 kB of each is idle traffic.

## Wrong guesses

A `withdrawn` without a quorum was at first the same result as one with it. The checker then flagged 1 of 75 seeds, for a second retraction beyond a partition. The peer now tells the two apart, so that the checker stays exact. The API answers 410 for both.

A read that had overtaken a dead holder took 441 ms instead of the expected 360. It reported that holder at once, which dropped the cached look-up, so the confirmation first had to find the voters again. The report now follows the read.

## Checks

With the old rules switched back on, the simulator's checker found 22 to 31 violations in each of 3 seeds with crashes alone. With the new ones, it found none in 30 seeds with combined faults.
On 14 real peers under kills, pauses, loss and one-way partitions, no confirmed answer had a withdrawn record, in 1,893 reads of such records, 793 pages and 77 exports. Neither did 220 exports on 12 peers beside 19,530 withdrawals.
