# The cost of a join in a home network

[A skip graph](skip-graph.md) later replaced changes 2, 3 and 6, and change 1 was adopted.

**Result at the time: the target was still missed, and none of the changes below was in the product.** They were ready only after the code was frozen for the
final seed campaign, and two of them may slow the repair of routes. [join-cost.patch](join-cost.patch) holds changes 1 to 3 with their tests and docs.

## Problem

Real processes, 50 one-core machines with 40 peers each, 20 joins per second through the founder. The target is all 2,000 peers `complete` within
60 s of the last join, and 99.9% of the writes saved. The last peer started at 135 s and the last became complete at 293 s; 92.7% of the writes were
saved. Every machine was CPU-saturated until 85 s into the load. Commit f7c349f passed with only public peers.

## CPU profile (real processes)

`perf` over 33 s and the shutdown of 100 release-build peers that joined within 5 s in the emulated home network. The host was overloaded by other
work, and the binary was about 40 minutes older than the simulated code. There is no profile of f7c349f. The peers had 18,621 samples, and the
network emulation of `lumen-bench` another 7,006. The shares are by symbol name, so inlined and generic code is attributed roughly.

| Part of a peer | Share |
|---|---|
| Tokio, the standard library and unclassified symbols | 28% |
| Kernel | 28% |
| libc | 17% |
| `lumen-net` | 7% |
| QUIC and TLS | 6% |
| Curve arithmetic: signatures and key agreement | 5% |
| Postbag | 5% |
| `lumen-peer` | 2% |
| `lumen-membership` | 2% |
| `lumen-completeness` | 1% |

No function dominates. Signature verification, Postbag and the re-judging of `Completeness` were wrong guesses: together they are about 11%.
The rest looks like a cost per packet, so the further work counted datagrams.

## Datagrams per join (simulation)

`lumen-sim load --machines 50 --idle-seconds 20 --load-seconds 1 --partition-seconds 0 --returns 0`, seed 1, one run each. A figure is the sum of
the formation and settling phases, per peer. Differences of a few percent are probably noise.

- Small: `--peers 200 --join-seconds 20`, with unlimited capacity.
- Large: `--peers 400 --join-seconds 30 --capacity 400`, which gives a machine about the capacity of one core.

| Small | Datagrams | Membership | Sync | Transport | kB sent |
|---|---|---|---|---|---|
| f7c349f, all public | 704 | 385 | 164 | 149 | 406 |
| Now, home network | 1,527 | 635 | 156 | 730 | 856 |

A join costs 2.2 times as many datagrams as in the control. **70% of the increase is transport:** second hops, hole punching and registrations.
The load is also uneven: during formation the busiest machine had 5 times the datagrams of the median one, against 1.5 times in the control.

Temporary counters in the request handler and the router gave these parts of the small run, per join:

| Part | Amount |
|---|---|
| Pushes | 201 messages, about 433 datagrams, 351 kB |
| Entries from pushes, comparisons and probes' look-ups | 292 new, 1,163 redundant, 90 outdated; 248 B each |
| Own records signed | 7.5: address 2.6, chunk states 2.4, slice range 1.6, `max_slice_length` 1.0 |
| Heartbeats, comparisons, ended subscriptions | 49, 27 (55 kB), 19 |
| Probes and their replies, referrals | 31, 15 |
| Views | 1.5 (27 kB); 4.0 (106 kB) in the large run |
| Packets that an introducer forwards, without modelled stream frames | 323 |
| Requests for hole punching | 80 |
| Handshakes | 10, nearly all with catch-up sources |

Each new entry arrives about 5 times. A peer has 9 to 11 links during a burst of joins, instead of 6, and an entry crosses each link about once.
Refutations were rare (0.05 per join in the large run). Retries of catch-up checks and `report_unreachable` were not counted separately.

## Attempts (simulation)

| Change, by itself | Datagrams, small | kB sent, small |
|---|---|---|
| None | 1,527 | 856 |
| 1. While the store is empty, dial 2 sources per address instead of 10 holders | 1,314 (-14%) | 752 |
| 2. Keep a new link to the 3rd or 9th peer for 30 s although joins raise its rank | 1,464 (-4%) | 840 |
| 3. Forward a record only to the links farther from its peer | 1,503 (-2%) | 754 |
| 4. Defer by 2 s the push of a joining peer's chunk states and second introducer | 1,533 (0%) | 802 |
| 5. Wait a further 400 ms between runs of the maintenance loop | 1,338 (-12%) | 704 |

| Combination | Datagrams, small | Datagrams, large | Formation phase, large |
|---|---|---|---|
| None | 1,527 | 2,499 | 54 s |
| 1 and 3 | not run | 2,013 (-19%) | 49 s |
| 1, 3 and 4 | 1,221 (-20%) | not run | not run |
| 1 to 4 | 1,233 (-19%) | 1,953 (-22%) | 49 s |
| 1 to 4, and 6: forward on no link longer than the one of arrival | 1,162 (-24%) | 1,688 (-32%) | 45 s |

- Change 2 halves the comparisons, but adds links and thus pushes.
- Change 3 was expected to halve the pushes. It cannot: an arriving duplicate already cancels the queued push in the other direction.
  The figures are for all records; the patch restricts it to joining peers, and was not measured again.
- Change 4 gains nothing, because pacing already merges the versions: a neighbor receives about half of those signed.
- Change 5 delays suspicions and refutations at every hop, and was not run against the tests. A further 1 s only while the pacer delays, on top
  of 1 to 4, gained 2%.
- Change 6 leaves some peers with a single path for a push, and was not run against the tests or under packet loss.

## Tests

Changes 1 to 3 passed 126 of 127 simulation tests of membership, isolation, merges, catch-up, withdrawal, recovery and overload.
`new_introducers_are_known_within_ten_seconds_after_half_of_the_public_peers_die` failed, also with the restriction of change 3. That test runs only
membership, so change 1 cannot be the cause. Over seeds 1 to 42 it fails 18 times with the patch, and **10 times without it**: its limit of 10 s
holds for the default seed but not in general. The difference may be chance, and its cause was not found.

## Next steps

1. Change 1, after timing a first fill on real processes, which it may delay by a dial.
2. Fewer duplicates per entry: change 6, or comparisons instead of pushes during a burst.
3. Fewer first contacts per join. Each one through NAT costs a forwarded request and hole punching.

No change was measured on real processes. Even the best combination leaves 1.65 times the datagrams of the control in the small run, so it may
not reach the target.
