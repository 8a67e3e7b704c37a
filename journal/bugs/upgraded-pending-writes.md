# The loss of pending writes of an earlier release was not reported

**Found by** the durability tester, a model.

**Symptom.** 0.2.0 imported 3 rows offline. After an upgrade and damage to all three, `lumen imports` listed them as saved.

**Cause.** `writes.state` was updated only by a pending write, or while it already listed one. After an upgrade it does not exist.

**Fix.** A start that finds pending writes stores their number before it serves requests.

**Test.** `loss_of_pending_writes_that_predate_the_state_file_is_reported`.

**Cost.** At most one write of a state file per start.

**Limit.** Damage before the first start of this release leaves no number to compare.
