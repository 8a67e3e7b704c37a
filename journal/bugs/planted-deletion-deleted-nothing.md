# The planted bug `deletion-before-handoff` deleted nothing

**Found by** a run of `check_planted_bugs.sh`, and traced by the reviewer of the checks, a model.

**Symptom.** No seed of `full-quotas` detected the bug.

**Cause.** The checker was right. The bug made every record count as confirmed, so the job offered none. A deletion without a confirmed round counts as expired, so the peer kept the replica for good.
A directed test showed 0 copies at the holders, and the record still at its source.

**Fix.** The planted bug requires one confirmation instead of 4.

**Test.** Seeds 0 and 1 of `full-quotas` report a deletion that leaves 3 copies, and `replica_outside_the_slice_is_deleted_only_after_four_machines_confirm_it` fails too.
That was run with the same change in a debug build, not through the script.
