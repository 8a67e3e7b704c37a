# `lumen sync` never ended if the own disk stalled

**Found by** the tester of reports, a model.

**Symptom.** The file system was frozen during a round. The command gave no output for 620 s, while the status had `disk_stalled`.

**Cause.** An expired deadline first waits for the batches that are being stored, because they may turn out to be progress. That wait had no bound.

**Fix.** A requested round has the rule of a write request: after its timeout, 45 s, it ends as soon as the disk is stalled. The command exits with 4.
Other rounds keep waiting. No user waits for them, their number is bounded, and new ones could store nothing either.

**Test.** `requested_round_ends_when_the_own_disk_stalls`.

**Cost.** A requested round of over 45 s fails if one fsync takes over 5 s. The records that have arrived are kept.
