# Keeping a neighborhood exact

## Problem

A peer must know about 90 neighbors exactly, learn of a death within 30 s, and send under 1.5 kB/s. Keep-alives to all of them
would cost 2.3 kB/s (arithmetic), so changes travel over about 6 links, and digests in heartbeats repair what is lost.

Rejected by reasoning, not built:

- **Death notices.** After a heal, each ring holds tombstones for the whole other ring and would remove it again. A tombstone
  therefore travels as a suspicion, which its subject refutes.
- **Probing every neighbor after several failures.** That is 90 handshakes per peer, or 14 s of CPU on a core with 40 peers
  (arithmetic), which would cause further timeouts. Each peer instead probes outward only to the next peer that answers.

## What the simulator found

Each test compares every view with the records that the peers currently sign.

| Finding | Cause | Change |
|---|---|---|
| Rings of 60 or more peers did not converge after growth (5f5f7bf). | A peer dropped a record whose slice had shrunk out of its range, then accepted the older, longer one from a neighbor again. | Such a record is kept for 5 minutes, only to correct others. |
| One peer of 500 missed a restart for 600 s (6c08396). | The restarted peer lay on the last address of its range, which no link's range covered. | Links are added until they cover the range, not only its members. |
| A death took over 35 s with one seed of 14. | Wrong guess: the dead peer was the outermost link. Choosing that link differently (741b807) did not fix it. The outermost link had died at the same time as another peer, whose suspicion was lost with it. | A suspected link is replaced at once, and digests include suspicion. |
| An isolated peer still reported a known neighborhood after 50 s. | It waited for every neighbor to fail in turn. | 20 s without any message also counts as isolation. |
| A new peer's network time was wrong by a day when its neighborhood became known. | Its ticket listed one machine. | Discovery ends only after two clock samples. |
| A 15 s clock step moved network time. | No heartbeat was due within 10 s, so the step counted as a suspend. | A jump triggers heartbeats. |
| 12 peers cut off from 140 were still in separate rings after 3 minutes, with one seed of 12. | Few of the lost contacts that they probed were on their side. | A small group probes all contacts once. |
| The same test later failed with 4 seeds of 11. | Neighbors that had joined since the last update of the contacts were forgotten, because a mass loss overflows the 24 lost contacts. | Each failure first copies the view to the contacts (233a7f5). All 11 pass. |

On real machines with saturated CPUs, wrong suspicions made every peer start a merge epoch every 25 s, which added load. Within
10 minutes of a merge, only separations of over 5 minutes now count. That change is tested only in the simulator.

## Cost of a mass join

500 simulated peers joining in 60 s sent 1,201 kB each with a fixed 50 ms delay before pushes. A delay that grows from 25 ms to
500 ms during a burst lowered that to 890 kB (d3d26dc, which also changed the outer links). Views became exact 2.9 s after the
last join instead of 0.95 s; a single join still takes 0.7 s.

## The busiest peer

In a trace of 500 peers, one peer received a third of all queries, which fits the merge probes of the shared ticket contact.
Making those 8 times rarer lowered the busiest of 2,000 peers only from 9.8 to 8.8 kB/s, so they were not the main cause. A
later dump of routing tables showed the same few peers in nearly all of them: among equally recent contacts, each table kept the
last of a cell. With a random choice (1a8a206) and [exchanges](exchanges.md), measured only together, the busiest of 2,000 peers
sends 1.7 times the mean instead of 8 times.
