# A restart dropped the holders from beyond a partition

**Found by** the developer of [an earlier fix](departure-ends-merge.md), a model, by reading.

**Symptom.** One or two writers return from a partition, which ends the suspicion. The other holders restart, and the writers shut down before their records have moved.
Those records were `not_found`.

**Cause.** The separated holders were only in memory. A suspicion or a lagging claim passes them on, but the return of fewer than 3 machines leaves neither. A catch-up also
cleared a returned holder that it had omitted.

**Fix.** While a returned holder awaits its round, all separated holders stay in the holder set, so an outage waits for them. Sources pass them on in checks, which covers a rolling restart.
A catch-up clears only the holders that it has checked.

Storing them in a file was rejected: a peer that returns after a week would restore a suspicion that the others have long resolved. A claim ends when another store continues it.

**Tests.** `rolling_restart_during_a_brief_return_keeps_the_separated_holders`, `outage_awaits_the_separated_holders_unless_the_returned_one_has_had_a_round`, and in the simulator
`restart_during_a_brief_return_confirms_no_absence`.

**Cost.** An outage between the return and its round waits for all separated holders or `lumen recover`, as an outage during the suspicion does.
