# Availability and traffic after mass faults

Runs on separate machines left three untraced faults. Each was reproduced with the `fault_schedule` example, whose
[commands](all-public-scale.md#under-faults-simulation) are in another entry. Figures are simulated, one run each unless stated.
The real peers logged too little to prove that their causes were the same.

## Misses stayed `unavailable` for 2 minutes after a heal

The suspects were the longer partition suspicion (9a91f9e) and [handoff announcements](handoff-announcements.md). With 80 s between
two partitions, nothing lasted over 50 s. In the real history, though, misses were still `unavailable` from the first heal when the
second partition began. With 25 s between the two, the fault appeared. No peer suspected a partition, and every failed read had a
`HandoffPending`, long after the last handoff. A cancellation that fails is not repeated, and a restarted sender has forgotten its
recipients, so those announcements ran for their full 3 minutes.

| Option | Verdict |
|---|---|
| A shorter lifetime | Not built. It protects an offline sender's records for less time, and triples the renewals. |
| Retry cancellations | Not built. It sends into the partition, and does not cover restarts. |
| A holder that withholds an answer asks the sender (a0001a2) | Kept. The last failed miss came within 35 s of the heal in 2 seeds, against 135 and 125 s. |

A sender that stays offline still blocks its range for 3 minutes, because it may have the only copies.

## No complete holder for 170 s after a power loss of all machines

Two machines had been destroyed a minute earlier, so they were still in the recorded holder sets, and recovery waited its 2 minutes
for them. Simulation gives 131 s with them and 21 s without. The wait stays: a missing holder can know a newer holder set.
The retry after it could come up to 45 s late, and now comes when it expires. That gained nothing in the simulated run.

## Datagrams of a cut-off group

The guess was that discovery kept dialing dead contacts. A count by request type found no such ping. The causes were:

1. Every suspicion was pushed to every link, most of them dead: up to 128 datagrams/s per peer.
2. A group of under 12 machines grows over the whole ring, in many steps. At each step, recovery ran a round for every incomplete range
   with every overlapping neighbor, and fetched whole holder histories on streams: up to 609 datagrams/s per peer for histories alone.

Peak datagrams/s of one cut-off machine, sent plus received. The last column is sent per peer, in the first 30 s, against 4.2 before.

| Cumulative changes | 1 of 24 machines, 10 peers each | 7 of 100, 3 peers each | Half of 100 |
|---|---|---|---|
| None | 2,160 | 903 | 20.3 |
| Recovery probes first, and asks only for the history of its ranges (a0001a2) | 2,160 | 412 | 20.3 |
| Pushes wait for unresponsive links (ff38794); a growth step reconciles only its new ranges (a0001a2) | 1,128 | 367 | 18.3 |
| Coalescing for 600 ms during a mass failure. Dropped: the peak of the even partition rose, and its detection came later. | 1,098 | | 17.4 |
| View digests omit suspected peers (ef85038) | 1,082 | | 16.4 |

With 5 survivors of 60 machines, the case nearest to the real one, the peak fell from 14,669 to 1,693.

An even partition still costs 4 times the usual traffic for 30 s, against 5. What remains is mostly the probing of each lost neighbor
and the pushes that report it.
