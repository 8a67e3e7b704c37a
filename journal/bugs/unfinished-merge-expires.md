# A merge expired before its rounds had finished

**Found by** a model that read the source. It was not reproduced with real processes.

**Cause.** Membership reports a merge for 10 minutes, and only the last 4. The veto ended with the report, so a slow transfer could leave saved records `not_found`.

**Fix.** The state machine keeps a dropped ring while it has a due round in a range where its unreconciled holders are on 3 machines. Those rounds keep the merge job running.

**Test.** `merge_that_membership_has_dropped_vetoes_until_its_rounds_finish`.

**Cost.** A holder confirms no absence until the rounds have finished, however long they take.
