# A second ring without a partition

All figures are simulated, one run per seed.

## Problem

Seed 4002110 failed CatchUp and Availability at `658a032`.

| Link | Trace |
|---|---|
| A member reached nobody | At 808.7 s, 4 flipped bytes hit both copies in its contacts file, and it was killed. |
| Nobody reached it | Its address changed 0.4 s later. |
| It formed a ring | At 860 s, its own invitee answered its look-up without knowing a range, as after a restart of the whole network. The guard for peers that never joined needed a stored ticket, which was lost too. |
| 17 writes were late | That ring had under 4 machines until 1,326 s. |
| Catch-ups lacked records | It then saved writes that the first ring could not find. |
| The merge took 16 minutes | It was no slow probe. No address survived, so the rings merged only with the scenario's new ticket at 1,811 s. |

Seed 1958075 at `1f11d07` had no damage. A member returned after 13 minutes, reached none of its contacts, and formed a ring with its invitees.

## Options

A passing seed proves little: after the change, 4002110 flips other bytes. So an uncommitted build forced the faults, on 20 peers.

| Seeds | Faults | Duration |
|---|---|---|
| 60 | FastChurn, HalfOutage, EmptyDisk | 25 min |
| 60 | FastChurn, NewAddress, EmptyDisk, BitFlips | 20 min |
| 50 | LongPartition, NewAddress, EmptyDisk | 15 min |
| 50 | NetworkRestart, StaleGroup, HalfOutage, NewAddress, EmptyDisk, BitFlips | 200 s |
| 30 | LongPartition, EmptyDisk | 70 min |

Every row after the first also repairs a state file from two damaged copies (5784e74), and has the checker change below.

| A claim of the whole ring needs | Failed of 250 | Of those, CatchUp |
|---|---|---|
| Any response (`658a032`) | 15, all in the first set | 10 |
| A response from a second member, unless the peer remembers 1 to 12 neighbors | 3 | 1 |
| The same with 1 to 7 | 1 | 0 |
| The same, with member IDs relayed in referrals (45f0fff, chosen) | 0 | 0 |

The limit of 12 was too high, because networks that had shrunk to 10 peers still split. The failure in the third row was our own
regression: the last two members reached only new peers, and both waited for good. Without any limit, a founder whose one neighbor is
offline could invite nobody. The 7 is a judgment: if half of all peers are offline, 8 contacts all are once in 256 (arithmetic).

On 140 further seeds of the first set, failures fell from 21 to 2, and those of CatchUp from 11 to 0. Another 60 of the last set passed.
Each product change has a test in `tests/simulation/isolation.rs` that fails without it.

| Not built | Why |
|---|---|
| An isolated peer issues no ticket | Its earlier tickets have the same effect. |
| A third copy in state files | It changes the disk format, and 4 flips can hit 3 copies. |
| A claim needs members on 4 machines | A network that has shrunk to 3 would need an operator after each restart. |

## The price

The sole survivor of a network of 9 or more peers needs one restart with `--new-network`. This narrows an assumption of P2, and the
scenario now takes that step (49ed46e). [The review](checker-review.md) judged that weaker: regression seed 1277007 fails without the step.

An isolated member's writes stay `pending` until it gets a ticket. The checker counted them as late, although only a second ring
could save them. It now excuses a write whose author has no slice and no chain of surviving addresses to a peer with one (4a351b2). The write
must still be saved by the end, and no other predicate changed.

## Not solved

Two members that return without any surviving address of the ring, in either direction, still form a second one. They receive the same
messages as the first two peers of a restarted network, which must recover without an operator. Both failures among the 140 seeds are
this case, and the checker still reports it. One member that remembers at most 7 neighbors has the same effect.

One of the 250 seeds converged in 242 s. Five members returned at once, formed a ring, and merged without a ticket after 4 minutes.

## A new peer that ignored the ring's probes

Seed 2001228 converged in 353 s at `4224c04`. All ticket contacts of a new peer were gone, and one member knew its address. The first
guess was the limit on fallback dials. In fact four probes arrived, each during one of the peer's searches, which had already fixed its
candidates. An idle connection closes after 3 s, long before the next search.

| Enabled at that commit, for that peer, from about the heal on | Convergence |
|---|---|
| Retain the probe's connection | 353 s, because the prober still closes it |
| The running search asks the requester (9e6e009, chosen) | 19 s |

## One rule for fallback dials

Peers behind one firewall receive each other's datagrams, so they dialed only 4 silent contacts in 30 s. Merge probes in a ring of up to 3 machines, and
first joins after 5 minutes, each had their own extra dial. Now the limit applies only in a ring of 4 or more machines (8d5c09f). Two new
peers behind one firewall join within the test's 60 s instead of waiting those 5 minutes.
