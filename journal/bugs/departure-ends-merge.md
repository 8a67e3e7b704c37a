# A merge that never finished counted as finished

**Found by** the core tester, a model. After a partition of 3 and 5 peers healed over a slow link, the 5 shut down before their records
had moved. The 3 answered `not_found`, and an export had at most 238 of 10,000 records and exited with 0.

**Cause.** The return of the machines ended the suspicion, and the merge awaited rounds only with online peers. If the 5 restarted at
the heal, no merge was detected at all.

**Fix.** A store remembers the holders that were beyond a suspected partition or in a merged ring, until it has had [rounds with enough](other-round-ends-separation.md)
of them. Meanwhile it forgets no holder and tells checks that it lags. If returned holders on 3 machines go offline, the range lags,
and the existing rule awaits them. Marking the range as lagging at the heal was rejected: an isolated group covers the whole ring, and
its checks would fetch the archive. Telling checks only at the departure is too late, because a holder that has yet to notice it would vouch for the others.

A suspicion can also end when only 1 or 2 machines return. If one of those goes offline before a round, the peer reports all separated holders that are offline to membership,
which suspects the partition again if they are a mass loss. Gossip tries the returned holders first, so that this period is short. Counting the machines that never returned
toward the lagging rule was rejected: the returned holder could not become complete, and an ordinary mass failure would need `lumen recover`.

**Not covered** at first: [a restart between the return and the departure](restart-drops-separated-holders.md).

**Tests.** The rules in `separation.rs`, and `shutdown_of_returned_holders_is_churn_only_after_their_transfer`.

**Cost.** Machines that fail together, return for less than a gossip round and then stay offline leave the range waiting for `lumen recover`.
