# A resubmission stayed pending at full holders that had it

**Found by** the author fixer, a model, in the source.

**Symptom.** A saved record that was submitted again became pending, and blocked `leave`.

**Cause.** A resubmission is sent like a new write, and no write is sent to full holders.

**Fix.** If full holders prevent the quorum for a record with a receipt, the author offers it as in a handoff. Verified copies on 3 other machines save it.

**Test.** `full_holders_save_a_resubmission_only_if_their_copies_are_intact`.

**Cost.** One offer per holder for each such batch.

**Limit.** A resubmission that times out, as on an offline peer, loses its receipt. It is then an ordinary pending write, which full holders do not save.
