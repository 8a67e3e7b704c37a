# Open: a restarted author stays `partial` while its voters are full

**Found by** the storage tester, a model, with real processes.

**Symptom.** In a ring that had had a `lumen recover`, an author with pending writes and full voters was `complete` before a restart, and `partial` for the 70 s observed after it.

**Cause.** [Each start requires a spread](returned-log-file-not-spread.md) in recovered ranges. It includes pending writes, which full voters refuse.

**Why it is open.** That rule prevents a wrong answer, so it stays. A start should spread only if the store has regained records, which needs a flag that is durable from the store's first commit until the ledger's next write. That was not attempted.

**Test.** `known_issue_author_with_full_voters_stays_partial_after_a_restart_in_a_recovered_range`.
