# Reads, listings and `lumen recover` on voter quorums

## Problem

A miss or a listing step needed answers from all holders but two, none of ten vetoes, the announcers of handoffs and, in a small ring, every
possible author. Answers were still wrong after some partitions, and one dead holder delayed every miss and export until membership dropped it.
[Voter quorums](../docs/quorums.md) make any majority of an address's voters sufficient.

## Result

Real processes: 12 peers on loopback, 50 records, one holder ended by SIGKILL. Three alternating runs of each build, on a busy machine. The old one
is a release build of ab73845, and the new one a development build. All answers were right.

| | ab73845 | Voter quorums |
|---|---|---|
| Miss, median of 100 | 3.6, 3.8, 2.9 ms | 4.0, 2.4, 3.0 ms |
| Export | 99, 110, 61 ms | 67, 43, 57 ms |
| Export right after the kill | 11.1, 11.1, 6.1 s | 72, 50, 57 ms |
| Miss after that export, median | 2.0 s (2 misses per run) | 2.9, 2.8, 3.2 ms (100 per run) |
| The slowest of those misses | 2.0 s | 209, 209, 10 ms |

The 209 ms are the hedge delay of a read whose first holder is the dead one. In a listing, that delay is about 1.9 s by arithmetic, and the
holder is then asked last. `reads/` went from 3,493 to 2,605 lines. Large rings were not measured.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Rejected |
|---|---|---|
| Whom does a read ask first? | One holder. Most reads end there, and after a miss its ballot names the voters, so a cold cache costs no further round trip. | All voters at once: 9 copies of every record that exists. |
| Which range does a scan's ballot cover? | The step's whole range, which the request names apart from its scope. The step ends where the shortest page ends. | The scanned scope: a page that ends early leaves the rest of the tally undecided, so the count would start again after each short page. |
| When does a voter's ballot count? | When its records are in the step's result. One function merges the page and then returns the ballot. | Counting the probe, with a list of "open reports" that veto. That was the old design, and each way of forgetting a report was a wrong answer. |
| Is the look-up fresh? | No. It now only selects the first holder and the step's end. A fresh one follows only if there is no quorum. | |
| Who has a pending write? | Without a quorum, all holders and the 8 nearest other peers are asked. A read starts that after 1 s, because requests to voters that have just died outlast its timeout. | Asking them after every miss: it would bring back the wait for dead holders, for records that no promise covers. |
| A record from the future | The reader omits it, and withholds the vote of each peer that listed it, at that address. With a filter it also discards the first holder's summary of candidates, or the voters would confirm a match that the reader does not have. | Trusting the holder's clock, as before. |

## Recovery of the ring

**Which neighbors are "remembered"?** The contacts file keeps up to 112 former neighbors, so after ordinary churn most of them are always
unreachable, and `--force` would become a habit. The view forgets the other side within a minute. The stored voters of the own slice follow churn, and
stop changing exactly when the quorum is lost. They are pinged, because for the first seconds of a partition the view still lists them all.

**`POST /v1/recover` without parameters is forced.** The released request was unconditional, and a program that follows its documentation must keep
working after the loss of most machines. The command and the Python client send `force=false`.

**Progress is polled** with `GET /v1/recover`. A client that walks the ring itself would repeat the walk and the check in every language.

## What went wrong

- Most old tests of this path placed a record on 2 of 6 holders, which no longer models a saved write. Some still passed, because they ran
  before the founder had added any voter. They now wait until all peers vote, and place the record on enough voters to be in every quorum.
- In the first simulated recovery of 80 peers, the founder reported healthy ranges as lacking a quorum, and named online machines. Its cached histories
  dated from the founding. A holder that had been asked as the voter of one range was not asked for its history of the others. Reads have one
  address, and a scan's ballot covers its whole step, so only probes of several ranges showed it.

## The design at 47e6cf01

### Reads

Invariants:

1. The reader verifies the hash and signature, and returns the first valid copy. Any peer can supply it, with or without a quorum.
2. The result is `not_found` once a quorum of voters lacks the record. No other holder is awaited, so a pending write can be `not_found`.
   It is `withdrawn` if any of them has a retraction of the record. A copy that such a retraction withdraws is returned only without a quorum.
3. A voter gives no vote if it cannot read the record from its disk, or while it hears members of another wire version.
4. A record over 10 minutes ahead of the reader's network time is not returned, and the voters that have it give no vote.
5. Without a quorum, the reader also asks the possible replicas of a pending write: every holder, and the 8 other peers nearest to the address.
   The result is then `unavailable`, after at most 8 s without progress, or 20 s under saturation.

```mermaid
sequenceDiagram
    participant R as Reader
    participant F as One holder
    participant V as Voters
    R->>R: Try the own store
    R->>F: Get(id)
    alt It has the record
        F-->>R: Found(record)
    else
        F-->>R: Absent, with a ballot that names the voters
        R->>V: Get(id)
        V-->>R: Found, or Absent with a ballot
    end
```

`Get(id, known_histories)` is an exchange of the `Read` service. The response is `Found(record)`, `Absent(ballot)` or `Retracted(ballot, retractions)`.
The reader asks a quorum and one spare, and the other voters after 250 ms. If the first holder is silent for 200 ms, or 300 ms through a forwarder, another is asked too.

### Timeouts

The requests of a read or a listing step **progress** while they transfer at least 1 kB/s together, or wait for the reader's own rate limit.
Timeouts and hedge delays count only the time without progress. `TransferProgress` in `lumen-net` measures it.

A record that needs a stream is fetched from one holder at a time. A holder whose upload limit delays a record or a mismatch by 100 ms
asks for a stream at once, so that the reader does not take it for silent.

If a response is still arriving after 2 s, the reader sends a **trial request** to one more holder, and gives it 3 s.
It does so only if an earlier response of at least 16 KiB arrived at 100 kB/s or more, and at 4 times the current rate.
A peer runs one trial at a time. After a failed one, it needs another fast response.
A holder that loses to a trial, or whose response takes over 3 s, is asked last for 10 minutes.
