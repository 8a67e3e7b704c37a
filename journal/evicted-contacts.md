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

## Not solved

- If the member returns behind a firewall that blocks datagrams, it does not join within 1,200 s, in all 12 runs of every row. It needs a
  ticket. By reading, offline contacts use up the prober's 4 fallback dials of every 30 s, as [simulation.md](simulation.md) predicts.
- This prober exceeds the idle target of 1.5 kB/s in every row. A ping before the probes of stored contacts should lower that, but was not tried.
- Evicted contacts are not stored, so a restart of the prober loses them.
