# A fixed budget for membership

Figures are simulated, in the home network, one run with seed 1 each, unless they say otherwise. Packets are per peer and second, with replies and forwarding.

## Problem

[Among 4,000 peers](rehearsal-with-voters.md), a partition, the replacement of 30 peers per second and a restart of all saturated cores with 40 peers, which takes about 25 packets. The target was under 20 in every 10 s, with under 10 of them
for membership and the router. **Both are missed.** `lumen-sim load --packet-kinds` counts by message, and showed that the known mean of 42 hid three windows of about 70:

| 160 peers under load; partition of 60 s | 0 to 10 s | To 20 | To 30 | To 40 | To 50 | To 60 | 10 s after the heal |
|---|---|---|---|---|---|---|---|
| All, c54d1c23 | 29 | 70 | 76 | 17 | 12 | 8 | 68 |
| All, with these changes alone, at 16 datagrams of pushes | 27 | 45 | 51 | 15 | 8 | 8 | 71 |
| **All, 96ae99dc**, with the changes to voters and writes | 26 | 29 | 36 | 14 | 8 | 10 | 53 |
| Membership and router, c54d1c23 | 23 | 40 | 47 | 10 | 8 | 5 | 31 |
| **Membership and router, 96ae99dc** | 19 | 13 | 23 | 7 | 4 | 6 | 22 |
| Retransmissions, c54d1c23 | 4 | 18 | 15 | 2 | 2 | 1 | 0 |
| Retransmissions, 96ae99dc | 4 | 2 | 2 | 1 | 0 | 0 | 0 |

Pushes took 9 to 16. A suspicion was a whole entry of 270 B, sent to every link. The pacer delayed a round by at most 1 s, so it bounded nothing.

## Push, then compare

A packet holds 4 entries. Slower pushes would only trade packets for delay, and a flood still delivers each entry 5 times. A comparison of fingerprints delivers each once, needs no intact tree, and costs 3 packets for any number of changes.
But it takes seconds where a push takes under one. So a peer pushes while a budget lasts, and otherwise marks the links and compares with one after another. This replaced the pacer, the deferral of comparisons, their lock and their pacing under overload.
A fingerprint now has 4 bytes, and is also a suspicion. A heartbeat carries the sender's new entry.

| Membership alone, 200 peers unless stated | 0 to 10 s | To 20 | To 30 | Heal | Of 50 lost neighbors, unsuspected at 10 s |
|---|---|---|---|---|---|
| Before | 34 | 29 | 13 | 24 | 8 |
| The budget, and only monitors suspect (300 peers) | 21 | 10 | 19 | 18 | 42 |
| Also the next section, with 16 datagrams of pushes | 18 | 9 | 15 | 15 | 26 |
| 40 datagrams | 20 | 8 | 15 | 18 | 24 |
| 40, and new addresses only along the tree | 20 | 9 | 14 | 16 | 25 |
| 16, repaid at 2 per second instead of 3 | 16 | 6 | 15 | 15 | 35 |
| 16, without pings of public neighbors after a lost introducer | 17 | 7 | 16 | 15 | 30 |

- **Slow detection costs more than it saves.** In the second row, probes of voters that were not yet suspected rose from 16 to 22 packets in the whole peer. A monitor now moves past a neighbor that is silent for 0.6 s. A partition is still suspected about 2.5 s later than before, and two exact rings take 29 to 34 s instead of 25 to 27 s (130 peers, 4 seeds).
- **A single death became slower too**, 22.9 s against 21.4 s until exact views (means of 20 kills), although its timeouts were unchanged. Failed shortcuts had sometimes suspected it first. A suspicion now expires at its timeout instead of the next tick, which gives 21.3 s.
- **A small budget was the wrong guess.** When a public peer moves, its clients change their records too, and that must be known in 2 s. With 16 datagrams that failed in 7 of 7 seeds, with 40 in 3 of 10, and with 48 in 0 of 5. Sending new addresses only along the tree failed in 1 of 10, and then in the test's own seed.
  The budget is now 64, and a peer forfeits it when one round needs over 20 datagrams or 3 links fail. That passed in 40 of 40 seeds, and is the build of the first table. After half of the public peers die, new introducers miss their 10 s in 1 of 100 seeds, against [9 before](skip-graph.md#introducers).

## Silent peers

These were measured only together, in the third row above and in the first table.

- All requests to a peer that has been silent for 2 s share one retransmission per 2 s. Rounds are exempt: a user may wait for that very peer.
- Hole punching pings a silent peer once in 10 s instead of 4 times per request, since the hole stays open.
- The first probe of a lost contact waits up to 2 s per neighbor, because all of them probe it. Probes fell from 3.7 to 1.
- An author in a minority pinged every known peer. It now pings in waves, and stops at 8 responders.

Not built: no hole punching at the first request for votes. It saves 2 or 3 packets after a heal (arithmetic), but adds a round trip to a catch-up.

## A restart of all peers

No responder has a ring, so each peer asked every stored contact, and then followed up to 64 referrals in turn. It now stops following them after 16 such responses. After 17 from public peers it asks only its former neighbors, without hole punching.
Among 500 peers, the first 3 s fell from 1,171 to 872 packets per peer, of which queries fell from 103 to 11. Larger networks store more contacts, and should gain more; that was not measured.
Asking only the first 64 contacts would save about 300 more (arithmetic). It was not built, because views would then lack most voters for seconds.

On real processes, one run each at 96ae99dc: 400 peers on one core were `complete` after 288 s, against [260 s before](saturation-collapse.md), so that case shows no gain. 240 peers in 20 groups gave a whole listing 34 s after the heal, against 37 s.
`lumen-bench faults --partitions --load-seconds 240 --convergence-seconds 90 --seed 7` had no violation; its [earlier one](catch-up-and-write-fault-test.md) was not traced.

## Dead tickets

After three quarters of 4,000 real peers were replaced, one peer issued 6 useless tickets. A ticket listed the routes with the longest uptimes, which nothing monitors, and the oldest peers had left. Its first contact is now an alive neighbor.
The first fix also accepted a departed peer outside the known range, which the new test found.

## What stands in the way

- **Links.** Half of them die, and each replacement costs a first contact of 9 packets, or 5 to 9 if it is dead too. Heartbeats and hole punching take 6 to 8 in two of the windows, and the idle base is 3.
- **Volume.** A view loses 50 entries, gains 50, and sees most others change with their introducers and slices. Comparisons then take 6, of which the budget covers only those that a peer starts, without further fragments and forwarding.
- **The heal** is mostly other traffic: probes of voters 11, rounds 12, writes 5, and their hole punching 7.
- **CPU time per change.** With 70 real peers on loopback and 1.5 joins per second, the kernel had only 16%. The planner of voters had 18%, membership's state 15%, and hashing IDs to positions 4.5%. Those hashes are now cached.
  With that and the changes to voters, a peer takes 7.7 to 8.1 ms per second there, against 12.3 to 17.4 at c54d1c23 (3 alternating runs).
- **An idle peer** still takes 1.0 to 1.1 ms and 8 to 9 wake-ups per second, as at c54d1c23 (70 real peers on loopback, 3 runs); the target is 0.5 ms. By `strace`, nearly all wake-ups are timers, two or more for each. One shared tick for membership, the store and
  the pool would save about 2.6 (arithmetic), and was not built. The router and the detection of pauses each need a timer of 1 s.

## The figures at 47e6cf01

These figures are from models and simulations of membership, each one run with seed 1, 80 ms round trips and 20% churn per hour.
`lumen-sim` stands for `cargo run --release -p lumen-sim --`.

### Rejoining

`lumen-sim scale rejoin [--peers N]` models how long the real contact list lasts. Of the online peers, 20% remain after a week, 12% after a month and
5% after a year. A fifth are public, and 90% of those lose their address every 30 days on average.

| Probability that no contact answers | Week | Month | Year |
|---|---|---|---|
| Stored contacts, 40,000 peers | Negligible | Negligible | 0.012% |
| Stored contacts, 2,000 peers (`--returns 200`) | Negligible | Negligible | 32% |
| Every public peer of those 2,000, which no list can beat | Negligible | Negligible | 21% |
| A ticket, 40,000 peers | 0.06% | 4% | 44% |

In `lumen-sim scale returns --survival-divisor 5`, 100 peers return after a week to a simulated home network of 500. They are connected to 3 holders
after 0.24 s in the median and 0.40 s at most, or without UDP after 0.47 and 0.63 s.

### Views

`lumen-sim scale membership --peers 500 --join-seconds 30 --idle-minutes 3` simulates the real membership and network code in a home network, without stores.

| Measure | 500 peers |
|---|---|
| Last join to exact views everywhere | 23 s |
| Sent during the join: mean, busiest peer | 0.33 MB, 5.8 MB |
| Idle bytes sent per second: mean, p99, busiest peer | 491; 2,410; 3,162 |
| Restart to exact views everywhere: maximum of 5 | 1.1 s |
| Kill to exact views everywhere: maximum of 5 | 22 s |
| Uncached look-up: p50, p99; all 490 returned every online holder | 0.08 s, 0.16 s |
| Even partition to two exact rings; heal to one | 36 s; 8 s |
| Sent per peer in a partition of 10 minutes and the next 2, beyond the idle traffic (target, with sync: 100 kB) | **316 kB** |

### Look-ups: a model over the real routing table

`lumen-sim scale routing [--peers 400000 --churn-minutes 40]` makes 100,000 uncached look-ups, with exact views and no packet loss.

| Measure | 40,000 peers | 400,000 peers |
|---|---|---|
| Latency: p50, p99 | 160 ms, 720 ms | 240 ms, 960 ms |
| Requests | 1.77 | 3.03 |
| Routes per table | 424 | 319, not yet full |

### Slices: a model over the real sizing rules

`lumen-sim scale slices` models 2 billion records on 80,000 peers, of which half are online, with a daily swing of 25%. Quotas are unlimited.
Moved data is the uncompressed growth of existing slices.

| Day | Mean coverage (target: at most 26) | Minimum coverage (target: 6) | MB moved per peer-hour (target: 3) |
|---|---|---|---|
| 1 | 13.9 | 7 | **5.0** |
| 2 | 16.2 | 7 | 2.0 |
| 3 | 17.2 | 7 | 1.3 |

All slices start at exactly their required length, so the first night forces many to grow.
