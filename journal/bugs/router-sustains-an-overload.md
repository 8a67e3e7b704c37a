# The router's pings kept an overloaded ring saturated

**Found by** the limits tester, a model, with 250 real peers on one core.

**How it showed.** 11 minutes after the last request, the core was still saturated. Half of all packets were pings and pongs.

**Causes.** Each has a test in `nat/overload.rs` of `lumen-net`, on an in-memory network.

| Cause | Fix | Test | Packets before; after |
|---|---|---|---|
| A pong with an expired token validated nothing, and the ping beside it got a pong with another ping. That never ended. | A late pong causes no ping. A token lasts 25 to 50 s instead of 10 to 20. | `late_pong_causes_no_ping` | 17 in 500 s; 3 in all |
| Challenges repeated every 0.2 s on each link, and requests for the own address every 0.4 s. | Both intervals double. | `unanswered_challenges_and_requests_for_the_own_address_back_off` | 426 in 60 s; at most 25 |
| A retransmission passes a forwarder, and so it punched a hole that was already open. | No hole punching while a direct route is selected. | `retransmission_beside_a_direct_route_starts_no_hole_punching` | 4; 0 |

Repeated challenges, punches, route probes, MTU probes and registrations also take a token of the peer's retry budget. In an overload, a peer with one working introducer tries no other, and an
introducer that still forwards gets a longer timeout. No test covers these two rules or the tokens alone.

A developer, a model, then found in a simulated overload that registrations still took a quarter of the capacity. They were retransmitted after 0.4 s whatever the introducer's delay, and trials were free.
Now the wait follows that delay (`registrations_at_slow_introducers_are_not_retransmitted`), and trials take tokens in an overload. I did not repeat that simulation.

Otherwise trials of candidates take no token. After a week, most candidates are dead, and their trials would take the tokens that the catch-up needs (by reading).

The timeout of an introducer still grows with the delay of its answers. I had meant to replace that with the backlog signal, but a slow link causes no backlog (`slow_introducers_are_kept`).

**Cost.** After a one-way outage, a large reply on a link that was never validated can wait 6.4 s instead of 0.2 s for the next challenge (arithmetic).
