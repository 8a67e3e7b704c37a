# Catch-up under voter quorums

## The problem

A range became `complete` after a check with all its holders but 2. In the benchmark, a holder that was killed at the start cost every run 15 to 17 s,
until membership had removed it. Each request also carried claims, lineages, log extents and announcements, and a clock decided which arrivals and
timestamps a check left out.

Now the check is one `Collect` round per voter, and the fastest quorum decides. The proposer uses the same round, and its mirror image `Spread`.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Recent arrivals | A round with a ballot leaves none out. | Leaving out those younger than the catch-up: it compares two clocks, and one of them stops in a suspend. Arrivals are also named by 8 bytes, for which an author can find a collision. |
| Timestamps | All are compared. The sender keeps back a record after the initiator's limit, and that address gets no vote. | Bounding the round by the limit: two peers that both have such a record would lose the vote. Sending it: the body is refused at every retry. |
| A record that does not arrive | Both sides correct their digests, and list the address. Over 32 addresses widen to 32 aligned segments. | Failing the round: one future record or bad sector would block a whole slice. |
| When a `Collect` closes its ballot | Right after the snapshot. The rest of the round is only a slow reply. | After the transfer: any change of voters would void a long round. |
| Own pending writes with future timestamps | Left out if they are after both sides' limits. | Counting them: a write that was signed under a clock a year fast costs its author the vote for a year, and blocks every spread that it proposes. |
| A range without a quorum | Each check is a task of its own. | One pass for the slice: growth would wait for the timeouts of dead voters elsewhere. |

**The one place where a clock still has a part** is the pending write. A peer can have voted for a record that is in its own outbox, if the record was also submitted
at another peer. If network time then falls back behind that timestamp at this voter and at the requester, this voter's snapshot omits it. The result is wrong only
if no other voter of the quorum has it outside its outbox. Closing this needs a durable mark on each pending write that the peer has voted for. This is from reading; no run has shown it.

## What failed first

- **A load permit around each round** (simulation). With round trips of 1.8 s, the controller allows one round at a time, so the voters were asked in turn. The check took 14.6 s.
  With the permit taken only after a probe has found a difference, it takes 1.8 s.
- **A transfer that gave up on late dials** (simulation). The old state machine asked for the transfer again; the new loop went on to the check, in which several voters offer
  every ID. After a 2 s outage at the start, 2,000 records cost 111 kB of discovery. A unit now awaits a dial for 3 s, and they cost under 20 kB.
  The first three versions of its test passed without the fix, because further dials or the saturation margin hid the case.
- **A probe before every check** (real processes). I expected the probe to agree as before. But without the omission of arrivals, one write during the transfer makes it fail,
  and at 1.5 writes/s that is most runs. The check then took 4 round trips: 0.35 s, or 0.73 s through a forwarder. The check after a transfer now starts on a short stream, and takes 3.
- **The archive loader** (real processes) shut down 24 of 32 peers for good within 15 s. A range lost its quorum, and no peer became `complete`. Its peers now `leave`.
  The same run then had no violation, although the proposer had also learned meanwhile to drop stopping voters.

## Results

Real processes: `lumen-bench catch-up`, 1,000,000 records on tmpfs, in the home network. The machine has 32 cores and was shared, with a load average of 22 to 73.
Two benchmarks ran at a time. For the first two rows they were the old and the new build, with seeds 1 to 3 and the cores swapped each time.
The last row ran later, at a lower load, with seeds 2 and 3, so its gain is not the change's alone. Times are the median and the maximum, with the number of runs.

| Build | `overnight` | With a holder killed | `ordinary_week` | With a holder killed |
|---|---|---|---|---|
| ab73845 | 0.87, 1.30 s (24) | 16.4, 17.4 s (6) | 1.27, 1.81 s (24) | 16.0, 16.1 s (6) |
| Quorums, with a probe first | 0.81, 1.62 s (24) | 1.12, 1.74 s (36) | 1.38, 2.31 s (24) | 1.49, **2.88 s** (36) |
| Quorums, short stream first | 0.67, 1.19 s (16) | 1.01, 1.92 s (24) | 1.03, 2.07 s (16) | 1.27, 1.80 s (24) |

Returning peers without UDP or behind a symmetric NAT, always with a holder killed, 8 runs each:

| Build | `overnight` | `ordinary_week` | Median time in the check |
|---|---|---|---|
| With a probe first | 1.31, 2.50 s | 2.12, 2.46 s | 0.71 s |
| Short stream first | 1.21, 1.55 s | 1.86, 2.40 s | 0.53 s |

The median bytes on the link did not rise: 333 kB and 1.95 MB before, 304 kB and 1.90 MB after. At most 2 records of a run arrived twice.

## What remains

- The slowest checks, of 1.1 to 1.4 s, have about 16 more rounds. Probably the voters changed meanwhile and were asked twice; I did not trace one.
- A voter that dies between its offer and its batch holds those records for 10 s, because the other rounds leave them to it.
- The check could cost no round trip. A voter's ballot and a small sketch could be fetched during the transfer, and compared locally afterward. [That was built later](overlapped-check.md).
