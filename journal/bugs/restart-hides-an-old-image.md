# An old image counts as intact after own writes and a restart (open)

**Found by** the tester of the old-image fixes, a model, on real processes. A holder returned from a recent image, took 200 pending writes alone, and restarted. Then the 2 holders that had seen its
longer log started. Records that it had saved with the 2 missing holders were `not_found`. Without the restart, they are `unavailable`.

**Cause.** A log extent has only the start of the current process. The second process opens the log beyond the end that the witnesses know.

**Attempt, not kept.** The design below was built with 64 processes. Witnesses also stored each longer extent at once, and a response without an extent exposed a holder with a known one.
The three expected failures of those cases then passed, and so did the regression seeds. But `full_rings_that_restart_at_the_merge_shrink_and_converge` and `peer_leaves_over_a_slow_link` failed.
They were not traced: the cause may be the added bytes and durable writes, or only the shifted timing.

**Design.**

1. A peer keeps the IDs and log starts of its last 8 processes in `slice.state`, in order. It stores the new entry before its first commit.
2. A response to a check carries that list in a trailing field.
3. A known extent exposes the store if it has a record after the start of the process that follows it in the list.
4. A known process that the list lacks exposes the store if it has a record after the first listed start, and is not later than the checked process. Another check decides the order, as it does for one extent.
5. `LogExtents::insert_extent` drops an earlier process's extent only if the list continues it. A later start alone does not show that.

The list must not expose an intact store whose `slice.state` was lost or could not be written. An image passes again after more restarts than the list holds.

**Tests.** `known_issue_image_counts_as_intact_after_own_writes_and_a_restart` in the simulator. Its control is `image_is_exposed_after_own_writes`.
