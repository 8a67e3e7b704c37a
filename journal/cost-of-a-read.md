# The cost of a read

[A hit needs a quorum](confirmed-reads.md), as a miss does. Both asked one holder, the rest of a quorum and one spare. Around that, a read ranked all holders twice, looked them up again for each of the 8 other voters, and listed the missing votes after each ballot.

## What changed

| Change | Own gain |
|---|---|
| Just a quorum is asked. A late vote gets one substitute, and only then are all voters asked. | Simulation, 40 peers: 12.1 to 9.9 packets per hit |
| The holders are ranked once, and the usual read never enters the general `collect_votes`. | Not measured alone. The replaced functions had 2 to 3% of a hit's samples, which is a lower bound, because the stacks were truncated. |
| A hit builds no view of the neighbors, and a ballot without a failure is not rebuilt. | About 2% of a hit's samples |
| Hedges, substitutes and the search among all holders wait up to 1 s for the retry budget. Busy and suspected holders come last. | Not measured. The wait is bounded because such a request may be the only one that can answer. |

Real processes, 160 peers on one core, loopback, one run each beside compilers. Figures are for all peers, less the idle rate, which was 1.69 ms/s per peer in both runs.
The second build also has the retry budget's type and the aligned timers, but none of their uses by other modules.

| | Before: CPU time; packets | After | Target |
|---|---|---|---|
| Hit | 4.7 ms; 12.0 | 3.1 ms; 9.6 | 0.8 ms |
| Miss | 4.0 ms; 10.4 | 2.3 ms; 7.1 | 0.8 ms |

The packets are below what 5 exchanges take, because requests replace some idle traffic. The profiles of the same runs suggest a smaller gain than the table: a hit's phase had 18,921 samples before and 18,548 after, of which about 12,400 are idle work.
So only the count of packets is firm.

## What it costs

A lost packet or a dead voter used to be covered by the spare at no delay. It now costs the time until the vote is late: 1.5 times the first voter's response time per hop plus 20 ms, which is 140 ms at a round trip of 80 ms, and at most 250 ms.
By arithmetic, that affects 8% of the reads at 1% loss. No tail latency was measured on real processes.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Ask the likely voters beside the first holder | Saves a round trip only if all 4 guesses are right, so the p99 stays, and each wrong guess costs an exchange. |
| Let the first holder collect the votes | It has sessions with the voters, but one holder could then deny a record, unless every vote were signed. |
| Keep the spare | A sixth of a read's packets, for reads that a substitute serves 140 ms later |

## Wrong guesses

A miss in a complete range of the own slice first went straight to the voters, which saves a round trip, and the table's second build has that. It was removed: a large ring hardly has such reads, and the tests of misbehaving holders need a read to reach one that is no voter.

Without the spare, a read that had overtaken a dead first holder asked it again as a voter, and took 504 ms instead of 360. A read now leaves out the holders that it has found silent.

## What remains

In the profile of a hit, ballots and tallies take about 0.3 ms, their encoding 0.2 ms, and the record's disk read and signature 0.1 ms. The rest is HTTP, the look-up and 10 datagrams.
The payload was already sent once, and a miss in the index already needed no other thread.
