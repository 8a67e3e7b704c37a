# A resubmission stayed pending at full holders that had it

**Found by** the author fixer, a model, in the source.

**Symptom.** A saved record that was submitted again became pending, and blocked `leave`.

**Cause.** A resubmission is sent like a new write, and no write is sent to full holders.

**Fix.** If full holders prevent the quorum for a record with a receipt, the author offers it as in a handoff. Verified copies on 3 other machines save it.

**Test.** `full_holders_save_a_resubmission_only_if_their_copies_are_intact`.

**Cost.** One offer per holder for each such batch.

**Second fix**, by the store fixer, a model. A resubmission that timed out, as on an offline peer, lost its receipt, and stayed pending like an ordinary write. The store
keeps the IDs of revoked receipts, and the author offers those too. Offering every pending write would cost 16 B per record and holder in each retry of a large outbox. The same test covers it.
