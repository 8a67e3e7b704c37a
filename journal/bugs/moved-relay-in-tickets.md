# Tickets named the former address of a relay

**Found by** the operator tester, a model, with real processes.

**How it showed.** A relay moved to another port with its key. Running peers used it there, but their tickets had the old URL and admitted nobody.

**Cause.** The advertised URL was that of the oldest relay entry with the introducer's key.

**Fix.** It is that of the entry that has answered at the introducer's address. Removing the other entries would be wrong, because a relay
can have two valid names.

**Test.** `peer_advertises_the_new_url_of_a_moved_relay_despite_stale_addresses` in `lumen-net`.

**Cost.** None. A ticket still has the old URL until the old registration expires, 30 s after the move.
