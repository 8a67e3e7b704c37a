# Confirmations had no age and named no machine

**Found by** the deletion tester, a model. A holder restarted with the author's machine ID during a handoff job, and `leave` exited
with 0 while 3 other machines had the record. The same tester suspected that a suspended peer acts on old confirmations.

**Cause.** The job took machine IDs from its look-up, and kept confirmations for as long as it ran.

**Fix.** The response of a handoff round names the machine. Without that field, it justifies no deletion and no departure; such
a holder does not verify its bytes either. A job's confirmations expire after 5 minutes or with the membership epoch, and a
departure forgets its handed-off own records with the epoch. The first attempt checked the age before it queued the deletion, and
the test showed that a suspend can fall between the two. The check runs in the disk job.

Write acknowledgements do not have the mistake: each signs its machine ID, which must equal that of the look-up, and counts only
before the attempt's deadline and in its epoch.

**Tests.** `leave::confirmation_counts_for_the_machine_that_gave_it`, `leave::confirmations_from_before_a_suspend_delete_no_replica`.

**Cost.** The length of the machine ID per handoff round. During an upgrade from 0.2.0, an upgraded peer deletes nothing and cannot
leave until 4 other holders are upgraded. A job of over 5 minutes offers its IDs again.
