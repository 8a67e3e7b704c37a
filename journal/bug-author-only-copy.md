# An online author's only copy stayed `not_found`

**Found by** simulation campaigns, a review of the journal, and the core tester, a model.

**Symptom.** Readers ask only holders. If all copies but the author's were lost, reads were `not_found` for 10 to 30 s after the author's start, for over
10 minutes after an import of 250,000 records, and without end if the save was old or the author never reconnected.

**Cause.** The [audit](author-audit.md) ran only after a reconnection, started late, covered one day and 4,096 older saves, and paused 4 s per 768 IDs.

**Fix.** One audit task covers every save. It starts a second after a reconnection, repeats every 4 minutes, runs 3 to 8 jobs at once, and pauses only after a failure.
The queue can delay a range by 1.5 intervals, so an interval of 400 s would use up the 10 minutes. The checkpoint and the second task, which gave recent saves priority, are deleted.
Eight full probes exceed their timeout at 10 kB/s, so the number grows only while jobs are fast. That gained less than expected: 298 s instead of 346 s for 34,000 saves
with about 25 missing ones (simulated, one seed). The likely reason is that a job that finds a loss offers all its IDs to 4 holders.
The load controller still limits the rate of its rounds.

A range that completes without a complete source, after a long outage or `lumen recover`, vetoes misses for 2 minutes, in which returning authors audit it
(`range_that_resumes_after_a_long_outage_awaits_authors_that_are_no_holders`). Misses and exports wait that long, unless all neighbors are holders. A veto of a whole audit
interval would break the promise that `unavailable` ends within 3 minutes.

Otherwise, the time until the next audit remains. Until the author's next message, reader and holders are in the same state as in a run without that save.

**Tests.** `online_author_restores_old_saves_behind_thousands_of_later_ones`, `returning_author_delivers_its_only_copies_within_seconds`, which 28b93c8 had deleted,
and `audit_visits_every_address_of_any_ring_every_nine_minutes`. The simulator's checker requires convergence whenever the author's copy is online.

**Cost** (arithmetic). 20 B per save and audit. The mean author of 50,000 saves sends 1 MB every 4 minutes, which is 4 kB/s or 360 MB a day, and each holder receives as much
and verifies 200 records per second. Among 40,000 peers, an audit has up to 1,500 look-ups. An uplink of 1 Mbit/s carries the IDs of 1.5 million saves in 4 minutes;
with more, the audit runs without a pause. An audit right after a heal uploaded to holders that were about to withdraw (1,235 of 3,215 surplus records, simulated), so it asks the nearest holders first (359).
