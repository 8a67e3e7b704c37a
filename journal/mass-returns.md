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

The first guess was the dials of checks. Temporary traces of every request showed that they were the smallest of four causes.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Each promoted range was a new peer record, which reaches every neighbor about 5 times | Membership sent 420 to 720 datagrams per 10 s, three times as many as sync | Promotions that keep the lowest state are advertised together | With 80 restarted, 3 were incomplete after 59 s. The other changes alone left 56 after 39 s, and this one 61: it shortens the tail. |
| Slices grew on the partial view of a restart, and counted no `syncing` holder | Slices of 0.09 and 0.40 of the ring became 1.00 and 0.81 | No growth for 30 s; every holder counts; an unfetched surplus is dropped | Fetched in the first 20 s: 690 records before, 325 after. All 80 real peers of another run had fetched 13% of all copies again, and 40 now fetch none. |
| Holder sets in every response to a check | 1,350 kB after a restart of all, in 229 responses | The initiator sends tags of the holders that it knows | KNOWN |
| Checks dialed, were refused under saturation, and probed again | 12,997 of 28,600 checks failed at the limit on dials | A short stream first | Dials in the 40 s after the first view: 27 before, 2 after |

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

## Results

RESULTS
