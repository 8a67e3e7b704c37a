# A kill just after a start turned named damage into the loss of all votes

**Found by** the storage tester, a model, with real processes.

**Symptom.** 3 of 5 voters started with a zeroed page, and were killed as soon as they answered. The ring then needed `lumen recover`, although no record was lost.

**Cause.** Replay sets the damage flag in `log.end`, which the next start takes for the whole ring. Only maintenance cleared it, up to 2 s later.

**Fix.** A start that finds damage stores the ledger and clears the flag before it returns.

**Cost** (arithmetic). Such a start waits for one write of `voters.state` and one fsync of `log.end`.

**What remains,** without a test. A crash within that start, or before the maintenance that follows a finding of a running peer, has the same effect. The flag would have to name the records.

**Test.** `kill_just_after_a_start_with_named_damage_needs_no_recovery`.
