# The rehearsal of 1,000 machines

Real processes on one-core AMD EPYC virtual machines with 40 peers each, in the emulated home network, one run each. [The manual](../docs/scale.md) has the commands and the figures beside their targets.

| Run | Build | Machines | Wall time | Result |
|---|---|---|---|---|
| 1. The recipe | 92547f7 | 20 | 2 s | The machines lacked `nft`. |
| 2. The recipe | 92547f7 | 20 | 540 s | **Collapse** after the restart: 8,073 violations, no write saved, no wrong read |
| 3. The same with replication 6 | 92547f7 | 20 | Stopped at 250 s | The same collapse |
| 4. The rehearsal | ce3dd0d | 100 | 766 s | **1 violation**, of RoundCost |
| 5, 6. Churn, without and with a relay | ce3dd0d | 50 each | 446 s | No violation |
| 7. A storm of joins, rising load, overload | ce3dd0d | 100 | 385 s; the last machine 480 s | **2,080 violations**: 2,056 of Availability, 23 of Convergence, 1 of RoundCost |
| 8. Rising load, all public | ce3dd0d | 50 | 230 s | 8 of Availability, for the writes beyond saturation |

Machine 0 had 4 cores in runs 4, 6, 7 and 8. ce3dd0d includes the early audit of 4cf9f6b, which was later reverted. Two more runs on 20 machines were stopped before their load, to change their options.

## Twenty machines are not a small copy of the network

After the restart of all peers, the cores stayed at 100% for the remaining 340 s, and no peer became `complete`. A view needs twice the replication in machines on each side and keeps 8 more, or else 256 peers.
So sampled views had up to 565 peers, against 100 to 118 on 100 machines. After a long outage a peer checks all of them, and each finished check and each change of the view judges every pending range against every neighbor.
In two profiles, `memcmp` took 12 to 14% of the core, and `judge_pending_ranges` itself 7 to 9%. Under a queuing delay the load controller also slows the checks, although only they can end this state.

| Attempt | Result |
|---|---|
| Replication 6, expecting smaller views | Wrong: with the spare machines a view still keeps 20. Views had 376 to 543 peers. |
| Identifiers compare their first 8 bytes as an integer (ce3dd0d) | `memcmp` took 0.7% in a profile late in the restart of run 4. That is another network, so no gain in time is claimed. 20 machines were not run again. |

**The collapse is not fixed.** Judging once per batch of events, and not again for a neighbor outside the slice, would be next.
In the simulator, 500 peers on their own machines run 172 rounds each after an outage of 690 s, and 61 after one of 21 s.

## Wall time of the rehearsal

| Step | Allowed | Needed | For 1,000 machines |
|---|---|---|---|
| Joins, until all are `complete` | 140 s | 107 s | 440 s. Run 7 sustained their 100 joins/s through one founder for 40 s. |
| Generating the archive, meanwhile | | 22 s on one machine | 220 s, by arithmetic |
| Loading | 20 s | 7 s on one machine | 40 s |
| Restart | 140 s | 100 s of saturation; the last of 4 sampled peers was `complete` after 115 to 140 s | 240 s. This is the riskiest step: all peers have to find one ring again. |
| Load | 330 s | | The same |
| Convergence and exit | 136 s | 50 s | 205 s |
| `lumen-bench check` | | 16 CPU-seconds, for 4.3 MB of summaries | |

The earlier recipe had 610 s of load and 180 s of convergence. Both were shortened before the run; the archive already supplies records over 10 minutes old.
With 120 s of convergence, the rehearsal did not judge the 3-minute bound on incomplete peers; all 3,800 were `complete` at the end.

## The violation

52 s into the partition, a manual round moved no record and cost 22,040 B. Peers fetched 130,000 records in those 10 s, as they do when slices grow. The initiator's own slice did not change.
That fits [the remaining case of P5](short-streams.md#what-remains), a round with a peer that meanwhile gets the whole difference elsewhere. It is not proved, because the history names neither the other peer nor
whether the digests differed. Run 7 had one such round of 23,533 B. At this rate, 1,000 machines would report about 10.

## A catch-up that lacked three records

In run 6, a new peer became `complete` 1.7 s after its start with 12 of the 15 records saved earlier. The missing ones had been saved 5 to 7 s before, and had the three latest timestamps, 231 to 233 s ahead of true time.
It had the next one, at 225 s. That matches a network time about 70 s slow; 20 s later the peer logged one that was 18 s fast. The first estimate was not logged. The checker gives no verdict, because the promise assumes
the timestamp limit.

## Overload

Run 7: `--join-seconds 40 --load 10@300,20@1000,20@2000,20@3000,30@300,20@30000,80@300 --convergence-seconds 40`.
Run 8: `--all-public --join-seconds 40 --load 10@150,20@1000,20@1500,20@2000,20@2500,20@3000 --convergence-seconds 40`.

| Writes/s offered per machine | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Saved in time, home network | 100% | 97.9% | 84% | | | |
| All public | | 100% | 99.2% | 97.6% | 89% | 82% |

| Seconds after the overload | During it | 0 to 10 | 20 to 30 | 40 to 50 | 70 to 80 |
|---|---|---|---|---|---|
| Saved in time | 13% | 36% | 54% | 63% | 83% |

Of 599,000 valid writes in the overload, 358,000 were refused, 144,000 stayed pending and 17,000 got no response. So each peer admitted about 60 records, which is near the allowance of 50 for an author that is not shedding.
For 40 peers that is 100 s of a core's capacity. The controller was tuned with 20 peers per core and replication 6, where the same allowance is a fraction of that.
This is arithmetic, not an experiment. The allowance was not lowered: it exists because campaigns failed without it, and no campaign could follow a change. The simulated Batches regression was not worked on.

The run ended 40 s after its load, with the backlog still draining. The violations that the report lists are late or still pending writes, peers that lacked records or were still `syncing`, and that round. None is of Durability or Integrity.
It does not show whether P2's 10 minutes would have been met.

## Discovery after a heal

[With full stores](full-stores.md#a-partition-into-halves-for-10-minutes), a heal cost 1 MB of discovery per peer. The counter includes ID offers, and a peer that withdraws its growth offers every record, at 20 B, to 4 machines.
In run 4, peers fetched 530,000 records from 10 s into the partition until 30 s after it. Discovery in the 40 s after the heal was 36 MB above its usual rate, which is 68 B for each, or 9 kB per peer.
So the cost appears to follow the growth, not the missed records. No counter separates the offers. Comparing a digest before offering would remove them where the holders agree; it was not built.
