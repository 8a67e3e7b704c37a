# Writes on voter quorums

## Problem

A write needed any 3 holders. Now it needs 5 of 9 particular ones, whom its author usually does not know, and it can be on 4 machines without being saved.
The old code had five ways to send, and treated every unsaved write as a failure: it sent the whole body again, to everyone, every 30 s.

All figures are simulated: 120 peers on home links with an 80 ms round trip, replication 18, and records of 300 B unless stated.
Datagrams are those of the write service. Bytes are all traffic of the phase, background included.

## Before and after

Two seeds each, per record.

| Load | Datagrams at ab73845 | Now | kB at ab73845 | Now | p50 at ab73845, ms | Now |
|---|---|---|---|---|---|---|
| Single writes of 100 authors | 27.7, 27.5 | 33.2, 33.1 | 21.0, 21.3 | 28.7, 28.9 | 94, 94 | 94, 95 |
| The same, just after 6 peers were killed | 28.0, 27.8 | 33.4, 33.1 | 25.2, 25.1 | 33.8, 32.5 | 94, 93 | 94, 94 |
| One author, 100 writes/s | 28.1, 27.2 | 30.8, 29.8 | 13.6, 13.6 | 15.7, 15.6 | 187, 187 | 188, 187 |
| Single records of 30 kB | 1,127, 1,069 | 997, 960 | 778, 734 | 794, 795 | 376, 445 | 481, 483 |
| A batch of 10,000 (the slower of two) | 11.2, 11.0 | 11.3, 11.1 | 8.7, 8.6 | 9.0, 8.9 | 3,981, 3,830 | 3,398, 3,414 |

A small write has 9 responses instead of 5, and a response has the voter history if the author lacks it. Each request is still one datagram.
A record of 30 kB takes 9 to 10 handshakes instead of 4, because its coordinator dials every voter.

## What went

| Old mechanism | Replacement |
|---|---|
| Sequential sending, handoff rounds for resubmissions at full holders, and the read-back of 0.2.0 holders | One request, the offer: IDs that a holder verifies and votes for. It also renews a vote after a change of the voters. A dead holder answers no offer, so it never occupies the uplink. |
| Acknowledgements through delegates, their hedge, and substitutes at the coordinator | The coordinator reaches each voter itself. Delegates only push. |
| Up to 5 hedged coordinators that each got the body | One gets it. Then the author asks the voters itself. |
| Three selections of holders, for the author, the coordinator and the sequential path | `BatchTally::select_holders` |

The coordinator stays: without it an import is uploaded 9 times, and a busy author handles 33 datagrams per write instead of 2.
The sending code has 3,220 lines before and after. Temporary holders, the list of copies and the polls took what the deletions freed.

## An author that does not know the voters

At 40,000 peers that is nearly every write. By arithmetic, fetching the history first takes 2 round trips, and so does a coordinator.
So the author guesses, and the responses correct it. One seed, with all peers started within 30 s:

| Ask | Datagrams | p50, ms |
|---|---|---|
| The 9 holders that started first | 36.4 | 174 |
| The first 13 | 37.5 | 96 |
| All holders | 42.1 | 95 |
| The first 9 in the very order that fills vacancies (chosen) | 33.7 | 94 |

That order counts uptimes within 15 minutes as equal, so exact start times were the wrong key. The guess was not measured under churn.

Two mistakes cost a round trip or bytes at first. An outdated history with few voters was trusted, so the author now always asks 9 machines.
And a ballot covered only the record's address, so the cache learned nothing of use. Covering the history's whole range took a busy author from 19.7 to 16.5 kB per write.

## Imports

A coordinator now uploads at least 8 copies before the save, and the author preferred the few holders to which it was connected. The batch of 10,000, one seed:

| Largest request | Coordinator | ms |
|---|---|---|
| 512 KiB | Connected | 7,356 |
| 128 KiB | Connected | 6,670 |
| 512 KiB | Random | 5,671 |
| 256 KiB | Random | 4,266 |
| 128 KiB | Random (chosen) | 3,977 |

The smaller requests were not measured on real processes, where they mean more fsyncs.

## Without a quorum

A record with 3 copies leaves the retry loop, and the author polls its range. Retrying by ID was the first plan, but it costs 16 B and a disk read per record and voter each time,
and its failures would keep the retry budget at 2 records for the ranges that do have a quorum.

- An attempt first waited out its dead voters, 14 s for a large record, although they had been replaced after 2 s. It now ends once they are late and the copies exist.
- With a download limit of 10 kB/s at every peer, no write was saved for over 20 s. By reading, canceled polls had filled the queue of the voting service, which has 4% of an exhausted limit.
  Polls now back off, and a received datagram of that service does not wait for the limit.

## A few peers cut off from a large ring

The partition tester, a model, cut 4 of 48 real peers off at replication 5, and gave one 300 writes. After 30 s, 204 to 300 of them lacked their 4 copies.
The view lists the dead peers for over 20 s, each attempt waits for several of them in turn, and the failures cut the retry budget to 2 records.

`minority.rs` now runs beside the attempts. The simulation of that case, with the author's 300 records on all 4 machines:

| Ring | Writes start after the cut | Before | Now |
|---|---|---|---|
| 48 peers | 0 s | Within 30 s in 1 of 12 seeds | Within 12 s, 6 seeds |
| 48 peers | 12 or 19 s | Not measured | Within 12 s, 10 runs |
| 48 peers | 22 or 26 s | Not measured | Within 24 s, 10 runs |
| 150 peers | 0, 25 or 45 s | Not measured | Within 15 s, 14 runs |

- The first plan was to use the peers heard from recently. By reading, dead peers count as recent for 30 s, and live ones may never have sent anything. At 150 peers, the view had 0 to 2 of the other 3. So the author pings.
- Look-ups were a wrong guess for the only cause: a seed whose view was the whole ring failed too.
- A write that is merely slow costs 8 pings every 3 s, and no further body, because most of the sample responds.
- The slowest case starts just as the view loses its last dead peers. The sample then responds, and the ordinary attempts make the copies. Why they take up to 24 s was not traced.

## Costs that remain

- A write is as slow as the voter that completes its quorum. With 4 of 8 voters behind 10 kB/s, each record of 64 KiB takes over 6 s; before, only the first few did. Its 4 copies come as soon as before.
- An author does not count its own vote. If that vote would decide, the write waits until the dead voters are replaced. In a ring of 5 peers that was 10 s old, that took 10 s.

## The design at 47e6cf01

### Writes

Invariants:

1. The author's peer fsyncs a record into its outbox before sending it, and retries until it is saved, also after a restart.
2. A peer acknowledges a record in every chunk state, once it has fsynced it or read it intact from the disk.
   The acknowledgement has a ballot, which is opened before that work and closed after it.
3. An acknowledgement is signed, so a forwarding peer cannot forge it. It counts only in the attempt that chose its nonce,
   only for the records that it names, and only from a peer that the author's own view, look-up or ping has. Any other signer makes the author drop its cached look-up.
4. A write is `saved` once a quorum of voters and holders on 3 machines other than the author's have acknowledged it,
   and the author has fsynced a receipt. The author adds its own vote only if the others are late.
5. The push to the remaining holders is best effort. Repair delivers what it misses.

```mermaid
sequenceDiagram
    participant C as Client
    participant A as Author's peer
    participant K as Coordinator
    participant V as Voters
    C->>A: Records
    A->>A: Verify, fsync to the outbox, look up the holders
    A->>K: Header
    K-->>A: Accepted
    A->>K: Batch
    K->>V: Batch, and a push to the other holders
    V-->>K: Acknowledged, after fsync
    K-->>A: Acknowledged, for itself and for each voter
    A->>A: With a quorum and 3 machines, fsync a receipt
    A-->>C: saved
```

The **fan-out** asks the voters, replaces those that fail, and pushes to the other holders. A batch is **short** up to 2,400 B, and a peer is **busy** once it has received 6 short ones in 24 s, where 3 of its own count as one.

| It runs at | For |
|---|---|
| The author | A short batch while the author is not busy, or is a public holder of it that has sent no other for 0.5 s. Records that have copies, unless a busy author sends them in a short batch. Whatever a coordinator does not save in time. |
| A coordinator, which is any holder, preferably a public one that has just answered the look-up | Everything else. The author's uplink then carries the batch once, and the voters get it from a neighbor. |

The fan-out asks all voters at once, except that a busy peer sends a short batch to a quorum and one spare, and to the others after 250 ms. It prefers voters that need no forwarder.
A coordinator retransmits a short batch only after 3 s. A repeated batch of up to 8 KiB is pushed to each holder that answers its offer without it.

A busy peer collects short pushes for each holder until they fill a short batch, for the time in which it gets 32 records, and at most 15 s. The receiver stores them after
1 s, or a quarter of that time. So under load, holders differ by about 40 records, which gossip leaves out. Other pushes are sent at once.

An author that does not know the voters asks the 9 holders that would be chosen first. Their ballots have the history, so a right guess costs no round trip.
A voter whose stamp is behind is sent the history, and asked again.

### Writes without a quorum

If too few voters respond, the author asks other holders, until the record is on 3 other machines. If a fresh look-up has too few, it uses the nearest peers with room
as **temporary holders**, which hand the record off later. Leaving peers come last. It sends nothing while fewer than 3 other machines have room.

Right after a partition of a large ring, look-ups and attempts wait for one dead peer after another. So the author also copies a stalled record to the neighbors that it has heard last, as temporary holders.
That needs no look-up and no token of the load controller. If fewer than 3 machines were heard in 6 s, it pings 12 neighbors, and then, unless it is saturated, every peer that it or a responder knows.

| The record | Is copied if it lacks its copies |
|---|---|
| Of a request of up to 8 KiB | 10, 16 and 22 s after the request, or up to 3 s later. An author that sheds load waits 6 s more. |
| Any other, which may wait for the author's uplink | For 3 to 6 s, while the author is not saturated, and at most half of 8 random peers answer a ping |

The write is then `pending`, and its result lists the replicas. Every 10 s, the author looks up the holders of such records in one quarter of the ring, and of all once one has a quorum.
If a holder is `complete`, or they include a quorum, it polls the voters without any record or ID. While a client waits, it does so every 1.5 s, or if it is busy, after pauses that grow to 5 s.
Once they have a quorum, and otherwise every 5 minutes, it **offers** the IDs, and sends bodies only to the peers that need them and lack them.
The list of replicas is in memory, so the first attempt after a restart sends the bodies once more.

### Hedging, retries and load

A coordinator that does not accept is replaced, up to 5 times. If one has not saved a batch after 0.6 s, or twice the highest recent latency, or 6 s for a large one, the author runs the fan-out too.
It then offers a batch over 2,400 B first, and uploads it to one holder after another, in parts of 64 KiB. A holder that took over 3 s for a part is tried last for 10 minutes.
A record with fewer than 3 copies is retried with a fresh look-up, at intervals that double up to 30 s.

A holder whose download limit is exceeded by writes answers them with `Backoff { delay_ms, avoidance_ms }` too, as a response on a stream or as a packet of the exchange.
The sender delays further writes to it by `delay_ms`, and for `avoidance_ms` sends it only those whose quorum needs it, with at most 2 uploads at a time.
If a request arrives in datagrams during the delay, the holder postpones it until the delay ends, by at most 4 s.

A client's request is refused as `overloaded`, with nothing stored, if the load controller does not admit it, if the
send queue is full (at most 16 MiB), or if requests in progress hold 128 MiB.
