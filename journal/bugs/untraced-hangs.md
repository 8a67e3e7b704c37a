# Attempts at the untraced hangs and the recovery from overload

Earlier benchmark runs showed these failures, or left their fixes unverified. A model read the code for each, and ran 7a2c749 as real processes: one run each, on one busy host,
over loopback, on a tmpfs, at replication 5. **Nothing hung, so no code changed and no test was added.** Every ring was far smaller than in the 1,000-peer runs.

## A restart of all peers with full stores

[Originally](../full-stores.md), no peer became `complete`, and the fix on main had not run with a million records per peer.

14 peers saved 2 million records. They stored 0.4 to 2 million each, 8 of them over a million, with slices of 14 to 100% of the ring. All were killed, and restarted with clocks a day later.
All were `complete` after 3.2 s, with unchanged slice lengths and record counts. A peer had 13 neighbors instead of 95, and no build without the fix was run as a control.
`discovery_after_a_long_outage_does_not_grow_with_the_stores` covers the cause in simulation. The fix for growth after a mass return has still run only in simulation.

## Two of 750 replacements never joined: untraced

[Their tickets were a second old](../archive-loader.md#mistakes). In rings of up to 25 peers, 2,824 of 2,824 joiners became `complete`. Seven of eight used the ticket of the peer that had started just before.
The run had no NAT and no departures during a join, and only its first ring had records.

By reading, `maintain_known_range` retries without limit, with a delay of at most about 30 s. Two explanations remain, and neither is confirmed:

- The benchmark replaced three quarters of the peers within its join period, and their successors have new identities. All contacts of a new ticket may have ended before one answered. A peer that has never joined does not form a ring (`may_form_ring`).
- If no peer of the machine supplies a ticket within 5 s, the benchmark's `choose_ticket` silently uses the previous one, whose contacts may be gone.

## A joiner stayed `syncing` with one busy thread

[The inferred cause](../home-network.md) was a work unit of one address, after a slice changed between two reads. `Transfer::run_rounds`, the only caller of `assign_units`, clips the ranges to the same slice
whose length sets the unit's size. An empty slice therefore gives no unit, and any other about `INITIAL_UNIT_COUNT`, plus splits. None of the 2,824 joins above hung, against about 1 of 35 starts of 4 peers before 3f104f4.
No test forces the race.

## A catch-up of 89 s, a join of 5.3 s, and two rings that did not merge: untraced

No run was aimed at these.

- [The catch-up](../baseline.md#the-catch-up-that-took-89-s) ended, left no logs, used a transport that has been replaced, and did not repeat in 329 tries.
- [The join](../catch-up-round-trips.md) also ended. One request timeout of 4 s and a retry after about 0.5 s would explain most of its time; that is arithmetic.
- [The rings](../checker-for-absence.md) were in a simulation whose commit was not recorded, so its seed cannot be replayed.

## Recovery from overload: open, and slow at scale

[The original run](../rehearsal.md#overload) left 144,000 writes pending, and ended before it could show convergence.

20 peers on one core got batches of 100 records from 100 clients for 20 s, with a timeout of 2 s. They refused 122,500 records, saved 6,345, and answered `pending` for 9,555.

| Seconds after the last response | Admitted records on fewer than 4 machines | Peers that lack an admitted record of their slice | One new write |
|---|---|---|---|
| 1 | 310 | 20 | Saved |
| 17 | 0 | 1 | Saved |
| 33 | 0 | 0 | Saved |

An earlier run was discarded, because its script ignored the responses with pending records.

The cause of the backlog remains: `LoadController::admit_request` admits any request until it has measured a delay, and then 50 extra records per author that is not shedding.
By reading, the controller cannot stop the backlog from draining: no priority falls below `MIN_SPEED`, and shedding ends 15 s after its last trigger.
A smaller allowance was not tried again, because [it refused small batches in healthy networks](../load-controller.md). Convergence within 10 minutes after an overload with 40 peers per core is still not shown.
