# Clients kept the former address of an introducer that had moved

**Found by** a developer, a model, when a change of timing made `peer_that_wakes_on_another_network_is_known_within_two_seconds` fail.

**How it showed.** All clients had the introducer's new record after 0.4 s, but changed their own only from 1.3 s on.

**Cause.** A registration ended only by its timeout, and routes through the former address stayed selected. Pushes on them were lost.

**Fix.** A client also registers at another address that its introducer advertises, and switches once that answers. Routes through the former
address are dropped.

| Simulation | Seeds of 60 on which that test misses its 2 s |
|---|---|
| Before the changes to the router | 10 |
| With the new registration only | 18 |
| With the routes dropped too | 7 |

The remaining seeds are not traced.

**Test.** `peer_follows_a_moved_introducer_but_not_back_to_its_stale_address` in `lumen-net`.

**Cost** (arithmetic). Two packets per client and move.
