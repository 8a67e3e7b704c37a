# A resubmission was confirmed from an old receipt

**Found by** the operator tester and the core tester, both models.

**Symptom.** After the holders of a range had lost their disks, restoring a backup through the records' own peer printed "12000 records restored" and
sent nothing. The write results named replicas that did not exist.

**Cause.** The submission path answered a duplicate from its stored receipt, of any age.

**Fix.** A duplicate is sent like a new record, and its new receipt replaces the old one. If the timeout passes first, the result is `pending`, which promises
retries across restarts, and a client polls for the save. So the peer first revokes the old receipt durably, and the record returns to the outbox.
A revocation is a receipt frame with the minimum time. Revoking before every resubmission would cost an fsync, and gain nothing for a client that got no result.

**Tests.** `resubmission_is_saved_by_the_current_holders` and `pending_resubmission_stays_pending_across_restarts_until_it_is_saved`.

**Cost.** A resubmission costs the traffic of a new write. While its holders are unreachable or full, it is pending although it was once saved, and `leave` waits for it.
