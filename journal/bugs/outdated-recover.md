# A peer passed on an outdated `lumen recover`

**Found by** the author of [the fix that stores dismissals](returning-peer-undoes-recover.md), a model, as a risk.

**Symptom.** 5 of 10 machines failed and were dismissed, and 2 survivors shut down. The 5 returned, were cut off, and saved records. The 2 started within 10 minutes without reaching the 3 witnesses.
After the merge, their dismissals ended the witnesses' suspicion. On real processes, 20 of 20 records were `not_found`, and with the fix `unavailable` (1 run each).

**Cause.** Nothing ordered a dismissal and a later loss of the same machine.

**Fix.** Each peer counts how often a machine has returned after a dismissal or a `leave`. The counts are stored, and travel with loss reports. A dismissal from a peer with a lower count is ignored.
Timestamps were rejected: network times can be minutes apart, so valid dismissals would be refused. Distrusting every restored dismissal was rejected, because a rolling restart would undo `recover`.

**Test.** `dismissal_from_before_a_return_ends_no_suspicion`, also with a restart of the witnesses.

**Cost** (arithmetic). 14 B per such machine in a view and in `contacts.state`, for at most 256. The file keeps version 3: the counts are an optional suffix.

**Limit.** A witness counts a return only if it had received the dismissal, or a view from a peer that had.
