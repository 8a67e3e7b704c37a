# Mass restarts, returns and heals

## Problem

[The sixth check](sixth-check.md) failed on 16 one-core machines: after a restart of 80 or 140 peers, each sent 100 to 230 kB/s for a minute, and peers that had been cut off
kept the whole ring. With 1.45 million records per peer, a restart of 200 peers never ended: slices grew from 24 to 35 copies per address although nothing was lost (real processes).

The simulator reproduced the restarts at 100 to 150 kB/s:

```sh
cargo run -p lumen-sim --example fault_schedule -- --home-network --sync-report --read-rate 0.001 --churn-percent 0.001 \
    --write-rate 48 --records 4000 --capacity 5000 --seconds 150 10:power-loss:8 61:start:0
```

All figures below are simulated, one run each and per peer, unless they say otherwise. Other work landed meanwhile, so only the figures of one row compare.

## Attribution

The first guess was the dials of checks. Temporary traces of every request showed five causes.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Each promoted range was a new peer record, which reaches every neighbor about 5 times | Membership sent 420 to 720 datagrams per 10 s, more than sync | Promotions that keep the lowest state are advertised together | Small by itself: of 80 restarted peers, 61 instead of 56 were incomplete after 39 s, with 3.1 instead of 3.2 MB sent. The run without it was stopped there. |
| Slices grew on the partial view of a restart, and counted no `syncing` holder | Slices of 0.09 and 0.40 of the ring became 1.00 and 0.81 | No growth for 30 s; every holder counts; an unfetched surplus is dropped | Fetched in the first 20 s: 690 records before, 325 after. A real restart of 80 peers had fetched 13% of all copies again, and one of 40 now fetches none. |
| Holder sets in every response to a check | 1,350 kB after a restart of all, in 229 responses | The initiator sends tags of the holders that it knows | After a restart of all, the last peer is complete within 48 s instead of 78 s, with 3.2 instead of 4.9 MB sent. No gain with 80 restarted. |
| Checks dialed, were refused under saturation, and probed again | 12,997 of 28,600 checks failed at the limit on dials | A short stream first | Dials in the 40 s after the first view: 30 before, under 6 after |
| Late responses made a hundred peers probe one slow holder, and any failure flooded a suspicion | 10,800 reports and 360 suspicions in 50 s; 1.9 MB of pushes | Membership probes fewer peers | Without any such probe, 80 peers were complete within 29 s instead of 79 s. Four attempts per probe gave about 50 s, and skipping probes under an own queuing delay about 70 s. |

Three more were found on the way:

- Without a connection, a check assumed a round trip of 0, and reported every holder as unreachable after 100 ms.
- A round that left a record to a failing concurrent round started the salted fallback, which has no offers and so fetches everything again.
- After a long outage, every neighbor is checked, also outside its slice. Discovering what it lacks there cost 2,750 kB with stores of 60,000 records. Starting that part from
  the empty set costs 6.5 kB.

Sharing one check between its two ends was not built. It would halve the rounds, but the responder would have to prove that the initiator's snapshot followed its own reset.

## Partitions

Three machines of 10 peers each were cut off for 100 s. Each of their peers grew to the whole ring, since fewer than 4 machines were left, although a machine counts once.
A slice now grows only up to the next peer on its own machine.

| | Before | After |
|---|--:|--:|
| Copies per address at the heal, from 42 or 43 | 64.4 | 42.4 |
| Records fetched during the partition | 640 | 15 |
| Seconds from the heal until all are complete | 70 | 20 |

Applying that rule to joins too would cut the slices of such a test network to a third. It was not tried: the network stands in for one with a peer per machine.

In an even partition of 200 peers for 10 minutes, the grace period of 5 to 10 minutes expired, and the copies per address rose from 22.4 to 24.5. With full stores that is
100,000 records per peer (arithmetic). Now only addresses with under 6 holders are repaired during the first 10 minutes, which gave 22.9. A grace period of 15 to 30 minutes was
tried first, but two tests hold that a permanent loss of half the machines is repaired within 12.

## Growth that a return makes needless

On 100 machines with 970,000 records per peer, 300 of 1,000 peers returned just as the grace period of 30 s ended. Those that had stayed went on fetching 7 times what the
returning ones needed, and the returns took 13 to 54 s, against a limit of about 4 s (real processes, f694174). The first rule had kept any growth within the required length.
Unfetched growth now stays only while its addresses lack T holders. Counting every `syncing` holder would make two growing peers give up together, so farther ones count only once they acknowledge.
In a directed test, 3% of the growth remains 15 s after the return, instead of 59%. The real run had not been repeated when this was written.

## Results

The later figures include the load controller and the changes to membership. Idle and write traffic is included: 93 kB per 10 s on 16 machines.

| Scenario | Before (08f929f) | After |
|---|---|---|
| 80 of 160 restart: sent in 90 s; incomplete; unsaved writes | 8.4 MB; 21 after 89 s; 1,547 | 2.3 MB; none after 39 s; 122 |
| All 160 restart: sent in 100 s; incomplete | 10.2 MB; 118 after 98 s | About 2.2 MB; none after 38 s |
| 96 empty peers, halves separated for 25 s: the heal, all peers | 47 MB at f7c349f | **32 MB.** Sync sends 10 of its 514 datagrams per peer; the rest is membership and its forwarding. |
| An author of 32,000 recent saves restarts among 40 peers: all peers in 5 minutes, beyond idle | 10 MB at f7c349f | 0.6 MB |
| 5 of 64 peers isolated for 30 minutes, with 20,000 records | One fetched the archive at the heal (f7c349f) | All 64 fetch 3,900 records at the heal, and offers take 8 MB. The five still grow to the whole ring, which their writes need, and fetch 65,000 records from each other. |
| 60 of 200 return and see only each other for 30 s; for 120 s | | Copies per address stay at 22.5; rise to 22.9 |
| Half of 200 peers cut off for 10 minutes; each misses 211 kB | | **870 kB** beyond the usual traffic of each phase, against a target of 522 kB. A run without the partition sends 170 kB less, because it pushes those records. |
| 12 of 40 real peers return on one host with 4 cores, each lacking 100,000 records | | 1.17 million records fetched. **The slowest takes 27 s**; 12 single returns take 12 to 18 s of the 4 cores, without the emulated network. |

Of the partition's 870 kB, 227 are records and 46 discovery. Most of the rest is membership: the suspicions, the merge, and the look-ups of the authors' audits.
