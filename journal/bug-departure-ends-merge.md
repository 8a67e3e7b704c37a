# A merge that never finished counted as finished

**Found by** the core tester, a model. After a partition of 3 and 5 peers healed over a slow link, the 5 shut down before their records
had moved. The 3 answered `not_found`, and an export had at most 238 of 10,000 records and exited with 0.

**Cause.** The return of the machines ended the suspicion, and the merge awaited rounds only with online peers. If the 5 restarted at
the heal, no merge was detected at all.

**Fix.** A store remembers the holders that were beyond a suspected partition or in a merged ring, until it has had a round with one
of them. Meanwhile it forgets no holder and tells checks that it lags. If returned holders on 3 machines go offline, the range lags,
and the existing rule awaits them. Marking the range as lagging at the heal was rejected: an isolated group covers the whole ring, and
its checks would fetch the archive. Telling checks only at the departure is too late, because a holder that has yet to notice it would vouch for the others.

**Not covered.** A suspicion can end when only 1 or 2 machines return. If those go offline again before a round, nothing awaits the rest.
Counting the machines that never returned would make an ordinary mass failure need `lumen recover`.

**Test.** The rules in `separation.rs`.

**Cost.** Machines that fail together, return for less than a gossip round and then stay offline leave the range waiting for `lumen recover`.
