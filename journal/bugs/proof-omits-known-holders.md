# A proof omitted holders that could have the last copies

**Found by** the developer of [the first fix](reporting-holder-counted-as-silent.md) and its reviewer, both models, in the simulator.

| Symptom | Cause | Fix |
|---|---|---|
| `not_found` with one replica lost and two holders silent | The proof omitted 2 machines whatever had been lost | Lost machines count among the omitted ones |
| A whole listing lacked a stalled holder's record | A mismatch counted as a report only if its set was not smaller | Every mismatch is a report |
| An export's retry was whole without the reported records | Reports ended with their step | The reader keeps each unresolved mismatch for 10 minutes, by holder and range |

Counting every silent holder beside the lost ones made 2 of 281 misses `unavailable` under fast churn (simulated, 12 seeds), against a bound of 0.1%.
But a read may miss a record for 10 minutes, and a round fetches all older ones. So an answer names the holders with which its store has had a round in the last 5 minutes,
and those do not count. The existing list of settled holders was rejected: 100 s of uptime do not show that gossip has worked.

Only mismatches against a complete holder's page are remembered. Otherwise any holder that crashed while it sent a page would fail an export for 10 minutes.

**Tests.** `reads/silent_holders.rs` in the simulator, and `read_after_losses_omits_a_holder_only_with_a_recent_valid_round`.

**Cost.** After a loss, an answer grows by 5 bytes per recent gossip partner (arithmetic). A holder that crashes between its mismatch and its page leaves that range
uncovered at that reader for 10 minutes. A holder of 0.2.0 reports neither losses nor rounds.

**Limits.** A restart of the reader forgets the mismatches. Once membership has removed a silent holder that reported nothing, its loss equals churn.
