# 4 machines stayed on, and most of the ring had no quorum

**Found by** the voter tester, a model, with real processes. It is a regression of the [minimum of 6 voters](../voter-minimum.md), and partly open.

**Symptom.** 3 of 6 machines shut down beside a seventh with a small quota. The last shutdown took 30 s. The small peer then saved 31 of 100 writes, and 28 of 32 misses were `unavailable`.

**Cause.** The minimum assumes that a write needs 4 holders anyway, but an author outside its slice needs only 3. The shutdown also waited for a successor whose quota excludes the range.

**Fixed.** A shutdown counts only the machines that hold the address or have the quota for it: `shutdown_does_not_wait_for_a_successor_whose_quota_is_too_small`.

**Open.** 3 holders are no quorum of 6: `known_issue_fourth_staying_machine_with_a_small_quota_gives_no_quorum`. If they were one, they [could not survive 2 losses](../voter-minimum.md#what-cannot-hold).
I kept the minimum, because this outage ends with the return of one machine, and the former one needed a recovery.
