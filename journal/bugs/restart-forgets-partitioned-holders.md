# A restart inside a partition forgot the lost holders

**Found by** a simulated seed, traced by a reviewer, a model. Four peers restarted inside a partition, later closed an outage among themselves, and answered `not_found`.

**Cause.** The holders beyond a suspected partition were kept only in memory, so the first claim after a restart omitted them.

**Fix.** While a partition is suspected, the holder set includes the holders of the stored claims. They leave it when the suspicion ends.

**Test.** `restart_during_a_suspected_partition_keeps_the_lost_holders`. The seed replays only on its own commit.

**Cost.** An outage during the suspicion also waits for those holders.
