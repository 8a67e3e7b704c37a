# One load controller

## Problem

[The sixth check](sixth-check.md) failed Availability: after a mass restart, rounds saturated one-core machines, and [admission](overload.md) refused
writes for minutes. It saw a delay but not its cause, and nothing paced the rounds. [The last section](#the-design-at-47e6cf01) describes the result.

## Method

| Scenario | Kind | Network and load |
|---|---|---|
| Restart | Simulated | 60 peers on 10 machines behind NAT, 800 datagrams/s each, 15 writes/s. Half of the machines return after 50 s. |
| Singles, Batches | Simulated | 60 peers on 15 machines, replication 5, 300 datagrams/s each. 20 s of 1,000 records/s, one or 100 per request. |
| Overload | Real | 16 one-core virtual machines with 20 peers each in the emulated home network: `lumen-bench machine --peer-count 20 --replication 6 --bundle-packets 1 --load 20@48,20@4800,70@48` |

The simulator gives NAT to whole machines, so its public machines got 4 times the capacity. With equal capacities they forwarded everything, and both
the old and the new design collapsed for good. Every figure is one run.

## Attempts

Each row includes the earlier ones.

| Design | Result |
|---|---|
| 1. Tokens per attempt, with a burst of 4, and no wait before a request is stored | The simulated test of 30 machines left 937 writes pending. Each author admitted about 30 records before its first late response. |
| 2. Requests wait for tokens of their own: burst 1, 1 token/s, target 250 ms | At most 1 pending. A burst of 2 with 2 tokens/s and a target of 500 ms left 114. |
| 3. Slow or failed work returns fewer tokens; samples are from distinct peers and recent; the peak decays | Before it, timeouts doubled the concurrency, and batches kept a simulated network in collapse. Restart: 99 refused, against 406 with the old admission. |
| 4. Writes react to the delay times the square of their share of the traffic | Real, 16 machines with 10 peers, half and then all restarted at 48 writes/s: 4 refused, and 10 of 5,745 savable writes late. The share was 0 to 40% after a restart. |
| 5. The same with the cube, under Overload | **Collapse**: 25,103 pending, and no recovery in 110 s. Peers declared each other dead and merged. That traffic cut the share to 10 to 30%, so writes were admitted again. |
| 6. The attribution is a ramp of the share, and decays in 30 s; any delay bounds the backlog (0718798) | Overload: 3,032 pending, and 7% of the writes still unsaved after 60 to 70 s. |
| 7. The cheaper writes below | 3,993 pending: no gain. The wrong guess was that requests whose wait had expired were the leak. A log of admissions showed none, but 80% of the records in batches, which paid one token. |
| 8. A token per record; the median instead of the tercile | 870 pending; normal after 40 s. |
| 9. An author that is not shedding gets 50 records more | 526 pending; normal after 30 s. Design 6 had failed 5 of 2,700 campaign seeds by refusing small batches under jitter or beside slow disks. |
| 10. The tercile again (b7a1d68) | With the median, 400 ms of jitter refused a batch and delayed single writes by 4 s. |

## Result

**The target of 15 s is missed.** The figures of design 10 under Overload were not kept. [On 100 machines with 40 peers each](rehearsal.md#overload), 20 s of 300 writes/s per machine left 144,000 writes pending, and
17% of the normal load was still unsaved 70 to 80 s later. The old admission was not run in that network; with [all peers public](all-public-scale.md#overload-real-processes) it took 90 s.

| Simulated | Old admission (08f929f) | b7a1d68, two seeds |
|---|---|---|
| Restart: refused; pending, of about 1,720 | 406; 18 | 33 to 50; 20 to 28 |
| Singles: saved; recovery | 1,034; 5 s | 1,288 to 1,391; 5 s |
| Batches: saved; pending; recovery | 1,667; 1,187; 45 s | 2,727 to 3,014; **4,701 to 4,904**; over 50 s |

The new column also has other work on membership and rounds. **Batches got worse.** The simulator has no service time, and an idle author has no round trips, so
each admits a first batch blindly. A request is admitted whole, because a client must be able to rely on `overloaded` having stored nothing. Refusing
single records of a batch would bound the surge, but changes the HTTP API. It was not tried.

On 16 machines, the first 2 s of the real overload admitted 4,000 records, about 8 s of work, before most peers saw a delay. That and the rounds that repair lost pushes are the recovery time.

An import of 200,000 rows into 16 peers on a busy host ran at 46,600 and 36,600 rows/s before, and 33,900 and 43,100 after, alternating.

## Cheaper writes behind NAT

A first exchange with a peer behind NAT costs 9 datagrams with hole punching, and a push 7. So a write in a home network costs several times the 30 of a public one.
Simulated, 500 peers on their own machines, 37 writes/s, 1,110 writes. The counts include the network's idle traffic. The p99 rests on 11 writes, so it moves by a round trip of 80 ms.

| Change, by itself | Datagrams per write | p50 | p90 | p99 |
|---|---|---|---|---|
| None | 134 | 0.26 s | 0.35 s | 0.64 s |
| Pushes start no hole punching | 105 | 0.26 s | 0.43 s | 0.71 s |
| Holders with a direct route are asked first | 132 | 0.18 s | 0.34 s | 0.56 s |
| 5 holders are asked instead of 7 | 131 | 0.26 s | 0.35 s | 0.60 s |
| A look-up does not count a forwarded contact as direct | 134 | 0.26 s | 0.35 s | 0.56 s |
| All four (kept) | 89 | 0.26 s | 0.35 s | 0.63 s |

The holes that pushes had punched also shortened later look-ups, so the first change takes back the latency that the second gains. It was kept because
that effect should shrink as the ring grows, whereas the datagrams limit a machine at any size. That is reasoning; 2,000 peers were not run.

**15 datagrams per write were not reached.** By arithmetic, 5 exchanges take 10. A datagram holds fewer than 3 records of 400 B, so 16 further holders need at least 6 more, and twice that through
forwarders, before any look-up. Filling those datagrams needs one distributor per range and a delay of seconds, but rounds leave out only the arrivals of the last 3 s. It was not built.

## Not solved

- Saturation is still queried at 17 call sites, mostly to omit hedges. The send window and the retry budget remain beside the controller.
- The transfers of a catch-up take no token, so after a mass return a slice's growth competes with the checks of returning peers.
- With `--disable-push`, a coordinator forwards only to the quorum. If that includes a holder behind a slow link, a large batch can stay pending for over 30 s.

## The design at 47e6cf01

[Admission by reported backlog](admission-by-backlog.md) has replaced its write delay and its admission.

### Invariants

- Heartbeats, reads of single records and the requests of other peers never wait for it.
- Under a delay, background work slows down before writes do.
- Every signal is measured on messages that arrive, so offline peers, a partition and lost packets are not load.
- A refused request has stored nothing. An admitted one is stored whole, and is sent in parts.
- No priority starves.

### Signals

| Signal | Meaning |
|---|---|
| Queuing delay | The lower tercile of the latest round trips to 3 to 9 distinct peers, minus the lowest such value. It counts from 250 ms. An exchange measures from the transmission that was answered, unless the own process was paused for over 2 s since. If the median of the last 5 timers was 100 ms late, the delay is at least 10 times that, up to 4 s: the process lacks CPU time. A wait of membership's messages for a rate limit counts too, from 1 s. |
| Service delay | The same for the time that the peer, as a holder, takes to verify and store a write. It shows an overload of the CPU or the disk. |
| Delay | The peak of both. It decays within seconds. |
| Write delay | The part of the delay that writes cause: none if they are under 45% of the peer's payload bytes, and all from 75%, or while the peer gets 2 write requests per second. It omits a round trip of up to 2 s that has varied by under 250 ms for a minute. |

Timeouts and hedge delays grow with the queuing delay. While there is one, the peer is **saturated**: it refuses a dial if its running
dials times the delay exceed 1 s, replaces a silent holder only to reach the quorum, and forwards a large write only to its quorum.

Beyond a queuing delay of 1 s, the peer is **overloaded**:

- It suspects a neighbor only after a silence of 16 such delays, and compares views once in 8.

Until 20 s after any saturation, a slow voter does not count as missing, and restarted voters are named anew only after 3 minutes.

### Priorities

Each priority has a token bucket. Work takes a token and returns two if it ends in time, so concurrency doubles per round trip. Above
the target, the gains fall with the square of the delay, to a tenth at least. One `Write` and one `Request` at a time need no token.

| Priority | Unit of work | Reacts to | Target | Burst |
|---|---|---|---|---|
| `Write` | The look-up and the attempt for one group of records | Write delay | 250 ms | 2 |
| `Request` | A client's request until it lacks at most its quorum, at one token per record | Write delay | 250 ms | 1 |
| `Poll` | The poll for the quorum of one group of pending records | Queuing delay | 125 ms | 16 |
| `CatchUp` | A check with one holder | Queuing delay | 125 ms | 32 |
| `Maintenance` | A gossip, merge or repair round, a probe's look-up, a repeated join | Delay | 62 ms | 16 |
| `Listing` | A step of a client's listing, which waits about one delay, and 1 to 10 s, if no other step runs | Delay | 62 ms | 16 |

The transfers of a catch-up take no token. QUIC's congestion control paces them.

### Admission

A write request waits for a token for a quarter of its timeout, and 6 s at most. It is refused as `overloaded`, with a time to retry of up
to 7 s, only under a delay:

| The author | Is refused if |
|---|---|
| Is shedding: under a write delay in the last 15 s, it submitted 2 records per second and 3 of its requests waited in a queue over 100 ms old, or one was refused behind others | It would need over 5 s for its unsaved records and the request's, or the wait for a token expires |
| Has a write delay | Beyond 50 unsaved records, it would need over 5 s. The request's own count from a write delay of 0.75 s. |
| Has another delay | Beyond 50 unsaved records, it would need over 25 s |

These times assume the recent rate of saves, and at least one record per second, or 0.4 while the author sheds. It then counts its whole outbox, and retries pending records without a poll of their voters. Memory limits can also refuse a request.
