# A store's knowledge of other ranges was ignored, or could not be dismissed

**Found by** the operator and history testers, both models, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The last peer of a shutdown closed a later outage alone: 124 of 300 saved records were `not_found` | Its neighbors' newer holder sets counted only inside their slices | A holder set names the whole view. Elsewhere it is awaited, unless a known store was complete or `partial` at its time. |
| A member exposed a founder's image only inside its slice | Its answer dropped the founding claim elsewhere | The answer includes it |
| A withdrawn claim vetoed its peer's reads for ever after `lumen recover`, with no problem listed | Problems and recovery covered only the slice | A failed proof marks the claim. The status reports it, and `lumen recover` drops it. |

Taking any later activity elsewhere as evidence was rejected: every local outage would then block the peers that grow into its range.

**Tests.** `holder_set_of_another_range_shows_that_the_network_went_on` and `claim_outside_the_slice_vetoes_own_reads_until_a_recovery`. The reproductions pass on real processes.

**Cost.** `slice.state` names about twice as many holders, and is written about twice as often (arithmetic).

**No fix beyond the view** (`known_issue_later_holder_set_is_no_evidence_beyond_its_view`). The last holder stops, and a distant member runs for another hour. In run A, nobody holds
the range in that hour. In run B, peers that no surviving store has listed hold it, save a record and stop. Both stores then return. Their claims and messages are equal in both runs.
In A every last holder is back, so `unavailable` must end within 3 minutes, and B gets the same `not_found`. Telling the runs apart needs every peer to list all others.
