# Slices and repair under voter quorums

All figures are from the simulator, one seed each, unless they say otherwise.

## Problem

The slice manager fed a state machine of 29 events, which inferred completeness. Announcements, merge rounds, bridge detection and two checks of an author's saves
existed to make that inference safe. With voters, no answer depends on any of them. What remained to decide: when slices grow, who may withdraw, and what an author still checks.

## Growth without a quorum

At ab73845, a partition made every small group cover the whole ring. Voters make that useless: a group without a quorum saves nothing, however many holders it has.

| 60 peers, 600 records, replication 12 | ab73845 | Now |
|---|---|---|
| Groups of 6 for 9 minutes: slices that grew | 60 | 0 |
| Records moved, until 2 minutes after the heal | 20,906 | 0 |
| All complete after the heal | 43.2 s | 2.9 s |
| The first and the last 30 peers: slices that grew, records moved | 1, 11 | 4, 275 |
| Groups of 10 for 13 minutes: holders per address and group | 10 | 5.1 |

The fourth row is worse. Probably the early peers had kept most votes, so their side had every quorum and repaired as after a loss for good.
A test of an even partition then failed for that reason. So placement now also waits, at 6 or more holders, after a quarter of the neighbors have gone. The row is from before that.

Outside its slice, a peer knows no voters, so it takes "no complete holder" for "no quorum". That signal lags a loss by seconds.

| Option | Verdict |
|---|---|
| Require 3 complete holders | After `lumen recover`, a range can have 1 or 2, and would wait 10 minutes. Not built. |
| Probe the voters before each growth | Exact, but a request per peer and range during every partition. Not built. |
| One timer per address, since it has had under 4 holders: 20 s with a quorum, 10 minutes without | At a heal, the first complete holder appears before the others, and the 20 s are long over. It moved 121 records among 40 peers. |
| A second timer, which starts when the quorum appears | Chosen. It moved none. |

A group that has grown must not fetch its gain at the heal, before it has seen enough holders to shrink. It fetched 932 of 3,528 such records in one run; with a delay of 3 s, none of 3,476.

## A full network needs holders that only claim to be complete

The plan had one meaning of `complete`: a catch-up with a quorum since the last reset. But a full peer cannot catch up, only complete holders confirm a handoff, and only a handoff makes room.
The old code knew that for refused records. It also holds after a lost quorum: with a plain demotion, at least 7 of 24 full peers lacked records 10 minutes after a heal.
So a range is advertised as `complete` again as soon as its quorum returns, and only the status waits for the catch-up. A restarted peer does the same where it was complete before, if it is full and complete holders are too few.
That also fixed the three known issues of merging full rings.

Two more deadlocks showed in the same tests:

- With fewer than 4 lasting holders, the choice of voters kept a surplus voter, although placement had 4 others that ranked before it. A voter cannot withdraw, so it stayed full. Both now use one order.
- A peer with room relieved only neighbors that advertised an allowance. One with 594 B left advertises none.

**Open then; [room-for-votes](room-for-votes.md) continues it.** A change of voters spreads every record that the proposer has, saved or not. Full voters refuse those, the change is not installed, and the former voters cannot withdraw.
After a burst of 3 quotas, about 1,000 to 1,100 of 1,500 writes stay pending, against under 750 at ab73845. At first each refused record also cut its address out of the install, and split the histories;
now its whole chunk waits, and a proposer without room retries only after a change or 5 minutes.
In that test, about 75 of 100 later writes of other authors are saved before the voters that cannot withdraw have used up their headroom. Two ways out were not built: room that only changes of voters may use, and omitting the records that a quorum of the old voters lacks, which cannot have been saved.

## The author's audit

Within a lineage, the voters keep every saved record, so the recheck of recent saves went. But `lumen recover` can abandon every replica, and tells no author.

| Option | Verdict |
|---|---|
| No audit | An online author with the last copy never delivers it. |
| Flood a notice from the recovery | It misses authors beyond a partition, and needs a new protocol. Not built. |
| Offer all saves every 4 minutes | Holders verify what they confirm: about 200 reads per second and peer at full scale (arithmetic). 515 kB sent in 12 minutes for 7,800 saves. |
| Compare the lineages every 4 minutes, and offer where they changed | Chosen. 75 kB, which depends on the number of ranges and not of saves. |

A start or resume still offers all saves, so the lineages need no file. The first version read them from a tally without ballots, which has none. It offered everything, and passed the test of a recovery; only the test of its cost showed that.
The second read them from the cache, which is not updated for a single address, so it missed a recovery. The audit now uses the replies themselves.

## Failed disks

A voter whose disk failed while it was idle stayed a voter, because only a write to the log marks the disk. A failed write of the voter state now probes the log.
Such a peer also kept reporting the lineage from before a recovery, which it could not replace on disk. An author that heard of it needed a quorum of both, and its write stayed pending. A failed disk now sends no stamps.

## Hedging on a slow uplink

A handoff asked one more holder after every 15 s per running round, and after every failure. On a slow uplink the rounds starved each other until they timed out, and each timeout started another.
The delay now grows fourfold per running round, and a failure starts no round while others run. Nor does a delay during which half of the own upload limit was used;
before that rule, the second row was 279 s.

| `leave` with records of 64 KiB | ab73845 | Now |
|---|---|---|
| A link of 10 kB/s | 596 s | 403 s; 292 to 452 s in 12 more seeds |
| An upload limit of 10 kB/s | 374 s | 184 s |
| One slow holder among 5 | 20 s | 30 s |

## The design at 47e6cf01

### Placement

A peer's position is the first 4 bytes of the BLAKE3 hash of its key. Its slice runs clockwise from there, rounded outward to
aligned chunks. Its **required length** reaches the last address that fewer than R nearer machines can cover, where R is the
replication parameter. Its **maximum length** is what fits in 70% of its disk quota. While its disk fails writes, that is 0, so other peers
replace it. It keeps its slice, so readers still find its replicas. For a day, its recovery does not shrink the slices that replaced it.

A peer that has no room for a record of its slice lists the problem `slice_too_large`. It asks its neighbors how dense the records are,
and shortens the slice until all of it fits.

A peer advertises its **target range**: the slice that it would have if no withdrawal had to wait, up to twice its required length. That range is empty while the peer leaves or stops, or its disk
has failed. Voters are chosen among the peers whose target range has the address.

Invariants:

1. Every address starts on R machines, 12 by default. Slices grow when an address falls below 10 of those 12 (in general R - 2, but at least
   10 and at most R). They wait minutes for a departed holder to return, and less if few are left.
2. The required length ignores other peers' slices. Growth never exceeds it and shrinking stops above it, so slices cannot oscillate.
3. A slice covers every range in which the peer is a voter, from the start of the process on. It withdraws a range only after the votes are handed over.
4. A range in which the peer has been complete is withdrawn only when 4 other machines are complete there that are nearer to it, or that
   can cover it while this peer cannot. Peers that shrink together thus never count on each other. A range beyond the largest view is exempt.
5. A peer with room exceeds its maximum length by up to a quarter if a full, farther neighbor needs it as one of those 4.

### Growth during a partition

A range without a complete holder has no quorum. Growth cannot restore one, and would copy records that the missing machines still have.

| The range beyond the slice | Growth starts |
|---|---|
| No quorum, 4 or more holders | Never |
| No quorum, fewer than 4 holders | After 10 minutes, and only up to 4 holders |
| A quorum, fewer than 4 holders | After 20 s. It starts at once if the complete holders are only leaving or full. |
| A quorum, but another range in the view has none | After 10 to 11 minutes |
| A quorum and 6 or more holders, but a quarter of the neighbors have just gone without an announcement | After 10 to 11 minutes |
| A quorum, 4 to 9 holders | After 30 s |
| A quorum, 10 or more holders | After 5 to 10 minutes |

No slice grows for 45 s after such a loss of at least 8 neighbors, or after their return, because the neighbors' records do not yet show which ranges have a quorum.
A joining peer takes its whole slice in any case, up to 4 times its neighbors' median length.

### Chunk states

| State | Meaning |
|---|---|
| `syncing` | Catch-up has not been tried since a start, a resume, growth, damage, or the failure or recovery of the disk. |
| `partial` | Catch-up has found no quorum, or the quorum was lost since. |
| `complete` | A catch-up with a quorum has succeeded since then. |

A peer votes and takes writes in every state. A range that has refused a record for lack of room, or has regained its quorum, is `partial` in the status until it has caught up. Other peers see it as
`complete`, because otherwise no peer of a full network could confirm a handoff, which is what makes room. Such a range catches up from its voters alone, and gossip follows a heal at once.
While its quorum is missing, a `partial` range runs only gossip.

For up to a minute, catch-up omits a range that is withdrawn as soon as its votes are handed over. Just after a heal, it omits what the slice has gained without a quorum. A nearly full peer catches up from its position outward, in steps that fit its room.

### A full network

The last quarter of a quota, at most 16 MiB, is a **headroom** that gossip, handoff and bursts leave unused. Each author has an **allowance** of an eighth of it,
which a nearly full peer advertises. Beyond that, the author's writes stay pending with the problem `holders_full`, so one author's burst
cannot keep the others from writing.

A full voter shortens its slice only after a change of the voters, and after 4 nearer holders are complete. Both need room first, so half of the headroom is also open to a spread,
and to a catch-up or collect at the addresses where the peer is among the 4 nearest holders. If that does not suffice for 3 minutes, a peer whose catch-up a restart or a suspend has reset advertises `complete` over its earlier slice, as it would without that reset. Its status stays `partial`.
