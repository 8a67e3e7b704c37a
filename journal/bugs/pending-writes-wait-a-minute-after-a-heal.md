# Pending writes waited for over a minute after a heal

**Found by** `partition_of_25_hours_passes`, and traced by the test reviewer, a model.

**Symptom.** The author's first attempt after the heal left some records parked, at 7 s. Its next one came at 67 s, although the guarantee allows 60 s.

**Cause.** Two delays added up. Both are older than the changes after which the test failed.

1. The delay before a parked record's next attempt doubles up to 30 s, because voters may refuse it. The attempts that are made every 5 minutes without a quorum doubled it too, so a long partition left it at 30 s.
2. The polls took one quarter of the ring every 10 s, also a quarter without a pending write. So a due record could wait another 41 s.

**Fix.** An attempt that no poll has caused resets the delay, and the polls skip empty quarters.

**Tests.** `attempts_without_a_quorum_do_not_prolong_the_delay_after_a_heal` and `pending_writes_in_one_part_of_the_ring_are_saved_at_the_first_poll_after_the_heal` each fail without their half.
In the partition of 25 hours, the last attempt then came 12 s after the heal. That run differs from the failing one long before the heal, so it alone proves little.

**Cost.** An author whose pending writes are all in one quarter polls every 10 s instead of every 40 s, like one with writes in every quarter.
