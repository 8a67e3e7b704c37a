# A disk that failed only an epoch reservation blocked every recovery

**Found by** the simulation `replica_outside_the_slice_is_deleted_only_after_four_machines_confirm_it`, after faster repair had changed its schedule.

**Cause.** A probe stores its epoch by itself. When that failed, nothing woke the loop that retries and reports the disk. The idle holder thus stayed fit in its neighbors' views, and a recovery waited for its answer.

**Fix.** The failure wakes that loop.

**Test.** That simulation, unchanged.

**Cost.** None.
