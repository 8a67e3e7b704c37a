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

## The design at 47e6cf01

### Invariants

1. A view has every relevant online peer, apart from changes in transit.
2. On each side, the known range spans twice as many machines as the replication parameter, and 4 machines beyond the own
   slice. It ends earlier only at the whole ring, or at 256 peers; at up to 512 if it needs those to span the slice.
3. Only a peer's own signature changes its record. No message declares another peer offline: each view decides that by its own timer.
4. A peer that may have missed changes starts a new **epoch**: it discards its view and returns every chunk to `syncing`. That
   follows a pause, a suspend or clock jump of 20 s, or the loss of all neighbors.
5. A peer forms a new ring only with evidence that no other exists.
6. Two rings merge if a peer of one stores an address at which a peer of the other is reachable.
7. Idle traffic is bounded, whatever the size of the network. So are the pushes, comparisons and probes that a peer starts, whatever the number of changes.

### Discovery

Each epoch begins with a join:

```mermaid
sequenceDiagram
    participant P as Joining peer
    participant S as Stored contacts
    participant N as Nearest public peers
    participant H as Neighbors
    P->>S: Nearest(own position), to many at once
    S-->>P: Contacts, from those still online
    P->>N: Nearest(own position), and a dial
    N-->>P: The public holders, which P dials too
    P->>N: Query(own position, View)
    N-->>P: Found, or a Referral to a nearer peer
    opt One side of the known range is too short
        P->>H: Query(its end, View)
        H-->>P: Found
    end
    P->>H: Heartbeat(own entry)
```

A new peer asks only one contact of its ticket at first. A returning peer reads `contacts.state`
(version 4; earlier ones are converted), which lists neighbors, ticket contacts, relays and several hundred public peers with long uptimes.
It contacts the nearest named peers at once, and asks the first that responds with a view around its position, so an offline one delays nothing.
If the nearest stay silent, it contacts the other named peers. Over TCP, its first request to the nearest is for the view.
If nobody responds, the peer retries, and also asks every peer that sends it a request.

### Forming a ring

After a restart of the whole network, no responder knows the target, so the peer claims the gap between the responders'
known ranges. Once 17 public contacts have responded without a ring, it asks only its former neighbors besides. If that gap is the whole ring, another ring may exist elsewhere, and the peer needs evidence:

| The peer remembers | It claims the whole ring |
|---|---|
| That it never had a neighbor or a contact | At once |
| No neighbor otherwise: it never joined, or lost its contacts | Only with `--new-network` |
| 1 to 7 neighbors | Once any peer responds |
| 8 or more | Once a referral names a second member, or with `--new-network` |

### Changes and liveness

A changed record is pushed along **links**, which form a skip graph. The first two bytes of a peer's ID, little-endian and modulo 1, 3
and 9, give its class at three levels. At each level it links to the nearest online peer of its class on each side.
Heartbeats carry a digest of the view. If it differs, the two peers **compare** their views, which repairs a lost push.

Pushes and comparisons share a budget of 3 datagrams per second, or one per queuing delay, of which 64 accumulate. Beyond it, and at once in a partition or a merge,
a peer stops pushing and compares its view with one link after another, about once a second. Each entry then arrives about once, and reaches every view within several seconds.

A peer monitors each side up to the nearest neighbor that answers, and pushes a suspicion of one that misses two heartbeats. The suspected peer refutes it by signing a newer
record, or else each view marks it offline after 10 s. Saturation extends these timeouts, so slowness removes no peer.
A peer that shuts down sends every neighbor a record with `has_departed`, and is removed at once.

### Look-ups

To find the holders of an address, a peer sends `Query(target, Holders)` to its nearest route and follows the referrals. The
routing table has 32 contacts for each doubling of the distance, and prefers public peers. The records of a reply are one zstd frame, and the query is padded so that they need no address validation. Results are cached briefly.

### Partitions

No answer depends on detecting a partition; voter quorums decide. When over a quarter of the machines in its known range, and at least 4, fail within 5 minutes,
a peer only keeps their addresses apart, where churn does not evict them.

To find another ring, a peer probes its absent contacts at growing intervals, which start longer the more neighbors share them, and repeats the join through any that replies.
Small rings merge within 2 minutes of a heal. A large ring merges within 10 minutes if one peer has the address of a former neighbor in the other. If only a few distant peers have an address, it can take hours;
`lumen run --join` with a ticket from the other ring merges them at once.
