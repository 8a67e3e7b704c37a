# How far the voters may shrink

Voters shrink so that the machines that stay on keep a quorum. Each step also lowers the number of losses that the range survives. Two finds pulled in opposite directions:

- Clean shutdowns left 3 voters, and [one lost machine then needed `lumen recover`](bugs/shutdowns-shrink-voters.md).
- With 2 servers and 6 laptops, the last 2 laptops kept their votes, so 6 of 8 machines saved nothing in the morning. The proposed fix was 3 voters.

I expected to give up the second. But a quorum of 6 voters is 4, also after restarts, and a write needs 4 machines anyway. So 6 voters block no write that the online voters could save, and in the morning any 2 of the last 4 laptops suffice.
The exception is an [author whose quota is too small](bugs/small-quota-is-no-fourth-voter.md) for the address.

## The candidates

`cargo run --release -p lumen-quorum --example voter_minimums` drives the product's `choose_voters` and quorum rule through 200 weeks per row. It is a model: there are no packets, and a change of voters takes no time.
A laptop is on for 4 days of 5, from between 7 and 11 until between 16 and 23, and is suspended instead of shut down on 30% of them. I chose those values; they are not measured.

"Saves" is the share of the time with 4 online machines in which there is a quorum. The other columns are shares of all time. A loss "ends it" if some choice of machines does, once the others restart.

| Servers + laptops | Minimum | Saves | Quorum | 1 loss ends it | 2 losses end it |
|---|---|---|---|---|---|
| 0 + 8 | 3 | 59.7% | 28.8% | 57.1% | 82.5% |
| | 4 | 77.5% | 35.1% | 0 | 77.7% |
| | **6** | 87.8% | 35.9% | 0 | 0 |
| | Never shrink | 82.6% | 33.8% | 0 | 0 |
| 2 + 6 | 3 | 95.9% | 82.3% | 31.2% | 68.3% |
| | 4 | 92.9% | 52.7% | 0 | 68.4% |
| | **6** | 94.2% | 47.4% | 0 | 0 |
| | Never shrink | 83.3% | 41.9% | 0 | 0 |
| 3 + 5 | 3 | 99.9% | 99.8% | 3.9% | 63.4% |
| | 4 | 99.8% | 99.1% | 0 | 63.4% |
| | **6** | 96.2% | 55.0% | 0 | 0 |
| | Never shrink | 82.8% | 47.4% | 0 | 0 |
| 4 + 4 | 3 or 4 | 100% | 100% | 0 | 56.5% |
| | **6** | 98.9% | 98.8% | 0 | 0 |
| | Never shrink | 55.3% | 55.3% | 0 | 0 |
| 2 + 10 | 3 | 94.9% | 81.9% | 28.6% | 55.9% |
| | 4 | 91.6% | 55.1% | 0 | 56.6% |
| | **6** | 90.0% | 50.8% | 0 | 0 |
| | Never shrink | 75.5% | 42.6% | 0 | 0 |

6 is kept. It is the smallest size that always survives 2 losses, and saves about as often as 4. **Its price is the night of a network with exactly 3 servers:** they save nothing under any policy, but with 4 voters they answered misses and exports.
A missing quorum ends by itself in the morning, while a recovery needs an operator and can abandon saved records.

## The details

| Question | Decision |
|---|---|
| 5 voters, if no sixth exists? | No. They survive no more than 4 do once one restarts, and then need 4 votes. |
| Machines that never return | An offline voter is a reserve for a week of a holder's running time, [across its restarts](bugs/retired-machines-keep-votes.md). Otherwise a ring that has dwindled from 6 to 4 would have no spare vote for good. |
| Full voters | They stay while their quota covers the address and 4 others have room. Beyond its quota a voter must withdraw, or the network's capacity would fall by a third. |
| `leave` and failed disks | No reserves: they have no vote to offer later. A stopping voter that asks for successors looked the same to its neighbors, so it now advertises a maximum length of 1 instead of 0. A peer with a [stalled disk](bugs/stall-shrinks-voters.md) advertises 2. |
| Replication 5 | The minimum stays 4, since an address may have only 5 holders. |
| When does a shutdown wait for successors? | If the staying machines could be a quorum of the minimum. Counting to a fixed 4 peers made a founder wait in vain, and counting to 4 machines had lost quorums. |
| Packet loss | Missed pings shrank 9 voters to 4 and back. They now stop at 6. |

## Checks

| Check | Result |
|---|---|
| Simulator: 16 random shutdowns, kills, starts and partitions, a shutdown of all, and a restart without the last 1 or 2 machines | 60 of 60 seeds each, for 4 machines of 2 peers and 5 machines (1 lost), and for 8 and 24 machines (2 lost) |
| Simulator: the oldest of 24 peers dies every 4.5 s, 30 times | No lost quorum in 96 seeds. It was 1 of 96, so this shows no gain. |
| The same, a minute later | 31 seeds had 6 to 8 voters somewhere. The 10 that were rerun had 9 after 15 minutes, which fits placement's 10 minutes of grace after a mass loss. |
| Real processes: `lumen demo --records 10000`, a debug build on a loaded machine | 30 of 30 |

## What cannot hold

**"Any 4 of 8 machines save."** Two disjoint sets of 4 would both save in a partition, and each would deny the other's records.

**"3 machines are a quorum, and any 2 can be lost."** Let the 3 change the voters or answer alone, lose 2 of them, and restart the third. It may now run on an old image, and no other machine knows what the 3 have decided.
The others cannot tell that from a partition in which the 3 have been joined by new peers and save. The same argument with 2 machines and one loss gives the minimum of 4.

**"3 of 9 can be lost after 2 others have restarted."** The 3 and the 2 may have saved a record, and the 2 may be on old images. That is within the fault model, so the remaining 6 must not deny it.
Only renaming ends that state. It takes 2 s after the catch-up, or 3 minutes under saturation, which now applies only while the quorum has a spare vote.

**"A shutdown always hands over."** If fewer than 4 holders stay, new ones need the records, at the speed of the uplinks. The operating system does not wait for that. The range then waits for the stopped peers, not for an operator.

**"A voter without records can always leave."** Without a quorum no configuration can drop it, so its departure would be a lost machine. `leave` waits instead of using up that tolerance unasked.

## Not built

**At most 4 public voters**, so that the loss of public peers alone ends no quorum. Voters stay while they qualify, so the cap would have to evict home servers in favor of laptops, which go offline together every evening.
It would also put a forwarded request into every write and miss of those ranges. Neither side of that trade was measured.
