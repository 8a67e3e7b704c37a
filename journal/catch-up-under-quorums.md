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

## The design at 47e6cf01

### Rounds

Invariants:

1. Each side compares a snapshot of its index, so a round ends even while writes continue.
2. Only equal digests prove agreement. If the final digests differ, the initiator repeats the round once with salted fingerprints.
3. A side sends its `Summary` only after it has fsynced every received record, or as the source of a `CatchUp`, to which none come. An invalid or unrequested record closes the stream instead.
4. The chunk states that a responder reports are the lowest that it had during the round.

```mermaid
sequenceDiagram
    participant I as Initiator
    participant R as Responder
    I->>R: Request: purpose, range, root digest
    R-->>I: Response: chunk states, verdict
    Note over I,R: If the digests are equal, the round ends here
    loop Until no region is open
        I->>R: Reconciliation
        R-->>I: Reconciliation
    end
    R-->>I: Offer
    I->>R: Selection
    R-->>I: Batch, EndOfRecords
    Note over I,R: Records flow in the other direction in the same way
    I->>R: Summary
    R-->>I: Summary
```

A **probe** is a request that always ends with the response, so it fits in an exchange. Every round but `CatchUp` and
a large `Handoff` starts with one. A small difference is then resolved on a short stream, and only a large one needs a connection.

| Purpose | Used by | Differs from `Full` in that |
|---|---|---|
| `Full` | `lumen sync` | |
| `CatchUp` | The transfer of a catch-up | It has no offers, only the responder sends records, and it must be `complete`. |
| `Collect` | The check of a catch-up, and a change of voters | Only the responder sends records. It votes. |
| `Fetch` | A `Collect` | It is a probe that names up to 63 records by their tags. The response has them, if they fit 32 KiB. |
| `Spread` | A change of voters | Only the initiator sends records. The responder votes. |
| `Gossip` | Repair | It leaves out pending writes and the arrivals of the last 3 s, which may be in flight. After 2 short writes, whose pushes may be delayed, that is 24 s for the latest 125. |
| `Handoff` | Delivery | It offers records without reconciliation. The responder verifies its copies. |

### Rounds that count as votes

`Collect` and `Spread` work in every chunk state, and compare every timestamp and every arrival, so no clock decides what they prove.
Each returns a ballot.

| Purpose | Where the ballot has a vote | The ballot is closed |
|---|---|---|
| `Collect` | The initiator durably has every record of the responder's snapshot. | Right after the snapshot, so a later change of voters does not void a long transfer. |
| `Spread` | The responder durably has every record of the initiator's snapshot. | After the responder's last fsync. |

The probe of a `Collect` returns the ballot, the root digest and a sketch. With under 64 differences, the initiator fetches what it lacks, each record
from one voter, and the digest proves the rest. A second voter is asked if the first is late. Any other case needs the whole round.
A voter also lists up to 40 of its latest arrivals if the initiator lacks 200 times as many records. Those are fetched during the transfer, although most arrive twice.

A record that does not arrive costs the vote at its address only, and the round continues. Each side lists those addresses in its `Summary`.
Beyond a limit, they are widened to that many aligned segments. The causes are:

| Side | The record | Limit |
|---|---|---|
| Sender | Is after the initiator's timestamp limit. It is not sent, but may be saved, because the wrong time may be the initiator's. | 16,384 |
| Sender | Is unreadable, or was withdrawn after the snapshot. | 32 |
| Receiver | Does not fit, is after the own timestamp limit, or was left to a concurrent round that failed. | 32 |

One kind of record is left out without that cost: a side's own pending write whose timestamp is after both its own and the initiator's limit.
It was signed under a wrong clock, and would otherwise block its address until that time. A [stored bound](lineage-origins.md#a-pending-write-that-is-dated-in-the-future) exempts the records that have had this store's vote.

### Slow links

1. A round lasts, up to 30 minutes, while it moves 1 kB/s, waits for the own rate limit, or gets `Progress` frames. It fails after 45 s without that, or after 10 s of silence if it counts as a vote.
2. Gossip turns to another holder after 30 s, or 10 s of silence. An accepted round continues meanwhile.
3. The receiver requests a record from one source only. So except in `CatchUp` and `Handoff` rounds, offers stay a few seconds ahead of the records.
4. A peer downloads a range in 3 long rounds, and refuses further gossip as `Busy`. Every 90 s a new round may replace the oldest.
5. At most 4 `Collect` rounds download a large difference at once. The others wait, and then probe again.

### Catch-up

A peer catches up whenever a range of its slice is not `complete`. Invariants:

1. Catch-up keeps no state on disk. After a restart, reconciliation finds what is still missing.
2. It uses many sources at once, because a home uplink is a fifth of a downlink.
3. A source can lack a saved record. So only the check, a `Collect` from a quorum of voters, makes a range `complete`.

```mermaid
sequenceDiagram
    participant P as Returning peer
    participant A as Fast source
    participant B as Slow source
    participant H as Voters
    P->>P: Open the store, join, dial complete holders
    par
        P->>H: Ask a few holders for the voter histories
        P->>H: Collect probe
        H-->>P: Ballot and sketch
    and
        P->>A: CatchUp round for work unit 1
        A-->>P: All its records
    and
        P->>B: CatchUp round for work unit 2
        B-->>P: Some records
    end
    P->>A: CatchUp round for the rest of unit 2
    A-->>P: Records
    opt A voter has records that the sources lacked
        P->>H: Fetch
        H-->>P: Those records
    end
```

The slice is cut into aligned **work units**. Each goes to the source that is forecast to deliver it first. A unit whose source
is slow is canceled and split among the others, and the records that have arrived are kept.

The check asks all voters during the transfer, and compares their sketches after it. A returning peer asks the senior holders before it has the
histories. Their ballots omit those, and are requested again if a stamp stays unknown. Each address is `complete` as soon as its fastest quorum has voted, so a dead voter delays nothing,
unless it dies between an offer and its records in a whole round, which costs 10 s. A voter whose stamps turn out to be behind is asked again at once.

Without a quorum, the peer also fetches from the other reachable holders, and reports `partial`. It repeats the transfer and the check after a delay that doubles
from 0.25 s to 20 s, or after an eighth of that if its neighborhood, its slice or a voter history changes.
