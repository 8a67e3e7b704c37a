# A quota slightly above the store's size refused every own write

**Found by** the tester of the quota and transfer fixes, a model.

**Symptom.** With a quota lowered to 1.02 or 1.05 times the store's size, writes of 8 bytes got 507. In a network of 4 machines, no handoff ended that.

**Cause.** Admission reserves two log files, up to 1/16 of the quota, but the condition of the [allowance](lowered-quota-refuses-writes.md) omitted them.

**Fix.** In that range, own records may take a part of the reserved space. Compaction keeps one log file if it fits, and tombstones keep half of the remainder.
The full allowance was rejected, because a directory within its quota would exceed it.

**Test.** `own_records_are_stored_within_a_quota_slightly_above_the_store_size`.

**Cost.** This allowance is at most half a log file per start.

**Second fix**, by the store fixer, a model. That allowance approached zero where the unused quota was just above one or two log files. `log.end` keeps the quota under which the replicas
were admitted. While it is higher than the present one, own records take half of the unused bytes, at most one log file per start. Applying that to every full store would let restarts
use up the room of compaction. A quota that leaves no bytes beyond the snapshots and the disk reserve still refuses writes, because the directory would exceed it.
The test is `own_records_are_stored_if_a_lowered_quota_leaves_whole_log_files`. The cost is that a compaction can exceed such a quota until it ends.
