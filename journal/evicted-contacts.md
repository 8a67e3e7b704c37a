# Probing evicted contacts

All figures are simulated, one run per seed.

## Problem

Seed 6000056 converged in 411 s at `4d128ea`, against a target of 180 s.

| Link | Trace |
|---|---|
| A member reached nobody | It returned after 18 minutes. All 26 of its stored contacts had departed or lost their disks. |
| One peer knew its address | That peer returned at the same time. Its new neighbors evicted the address from its list of 64. |
| The probe came late | Evicted contacts were probed every 480 s, and this one's turn came after 410 s. The member then joined in 0.3 s. |

No second ring formed, so the changes in [second-ring.md](second-ring.md) mostly do not apply. The exception is 9e6e009, with which a
running search asks a requester. The seed was replayed at `4d128ea`, with each change enabled only for the one peer concerned.

| Probe interval | Convergence | With 9e6e009 |
|---|---|---|
| 480 s | 411 s | 411 s |
| 160 s | 251 s | 91 s |
| 120 s | 51 s | 51 s |

## Options

The interval of 480 s had been chosen to save traffic. A probe is a query that is padded for its response and retransmitted, which costs
about 2.5 kB per offline contact (arithmetic from the first and third rows below).

The runs use `create_evicted_member` of `tests/simulation/isolation.rs`, seeds 1 to 12. The prober has outlived 95 neighbors. Its traffic
was measured over 480 idle seconds, from 3 minutes after the last departures, and then the member started.

| Probe of an evicted contact | Until the member joins | Over 180 s | All bytes that the prober sends |
|---|---|---|---|
| A query every 480 s (before) | 6 to 405 s | 8 of 12 | 4.5 to 4.7 kB/s |
| A query every 160 s | 6 to 156 s | 0 | 5.1 to 5.3 kB/s |
| A query every 120 s | 6 to 116 s | 0 | 5.5 to 5.6 kB/s |
| A ping every 120 s, and a query after a response (chosen) | 6 to 116 s | 0 | 4.3 to 4.5 kB/s |

`member_rejoins_within_one_sweep_after_churn_has_evicted_its_address` fails with the first row.

A single probe at the time of the eviction was not built. It would help this seed, but no member that returns later.

## A member behind a firewall

If the member returned behind a firewall that blocks datagrams, it did not join within 1,200 s, in all 12 runs of every row above.
Offline contacts used up the prober's 4 fallback dials of every 30 s. A fair queue for those dials was not built: it would need
1,200 s for 160 contacts (arithmetic).

Each silent contact of a sweep now gets its own dial every 240 s, which allows two attempts within the 600 s of P2. An ordinary dial
lasts 10 s and costs 9.6 kB in the simulator. This one ends after 950 ms and costs 2.4 kB. Real QUIC retransmits after 450 ms, so it
should send 3.6 kB per socket address (arithmetic, not measured).

The method is the one above, with the firewall. All rows come from one build with temporary switches. Its first row is 0.2 kB/s above the last row above;
the cause was not traced.

| Variant | Seeds | Until the member joins | All bytes that the prober sends |
|---|---|---|---|
| Before | 12 | Over 1,200 s | 4.6 to 4.7 kB/s |
| A dial of 950 ms | 3 | 20 to 230 s | 5.6 to 5.7 kB/s |
| A ping before the query of a stored contact | 3 | Over 1,200 s | 2.4 to 2.5 kB/s |
| That ping, and a dial of 9 s | 3 | 38 to 150 s | 5.0 to 5.2 kB/s |
| That ping, and a dial of 950 ms (chosen) | 12 | 10 to 240 s | 3.5 to 3.6 kB/s |

`firewalled_member_rejoins_within_two_sweeps_after_churn_has_evicted_its_address` fails with the first row.

For 20% churn per hour, one random peer of 20 idle ones was killed and replaced every 900 s. The table has the mean bytes sent per peer
and second, for seeds 1 and 2.

| Variant | Hour 1 | Hour 3 | Hour 4 | Hour 6 |
|---|---|---|---|---|
| Before | 811; 935 | 1,604; 1,430 | 1,832; 1,732 | 2,177; 2,074 |
| Chosen | 778; 902 | 1,463; 1,289 | 1,638; 1,537 | 1,875; 1,772 |

## Not solved

- The firewalled member misses the convergence target of 180 s in 3 of 12 runs.
- A peer that knows less than a quarter of its ring does not sweep, and a handshake of over 950 ms fails the sweep's dial. Both cases still
  depend on the fallback dials.
- Peers that sweep exceed the idle target of 1.5 kB/s once enough contacts have departed. The fallback dials cost up to 1.3 kB/s
  (arithmetic). Pings without that fallback were not tried, because they would delay firewalled contacts that are now found in 120 s.
- Evicted contacts are not stored, so a restart of the prober loses them.
