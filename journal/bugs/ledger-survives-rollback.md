# A second upgrade voted with the ledger of the first

**Found by** the operator tester, a model, on real processes of 69876ded.

**Symptom.** An upgrade was rolled back by copying the backups over the directories. After the next upgrade, the old voters were `complete` at once, and denied 100 of 100 records that had been saved in between.

**Cause.** The copy leaves `voters.state`, and the start removed it only if there was no log. The earlier release had changed the store without updating it.

**Fix.** Version 1 of `peer-key.state` proves that a release without voters ran last, so the ledger is removed before that file is converted. The version of `slice.state` is no such proof: it is converted late, and a valid ledger would go.

**Cost.** If a full disk keeps the conversion from being stored, the next start removes a valid ledger, and the peer counts as wiped. That costs one vote and no answer.

**Test.** `second_upgrade_does_not_continue_the_voters_of_the_first`.
