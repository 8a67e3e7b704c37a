# Resubmitted pending writes filled the quota

**Found by** the quota tester, a model, with real processes.

**Symptom.** After 100 submissions of one batch to an offline peer, every new write got 507, also after a restart.

**Cause.** Each submission appended its IDs to [`pending.ids`](destroyed-write-has-no-status.md) again.

**Fix.** A process writes an ID once, and again only after a revocation.

**Test.** `resubmitted_pending_writes_take_no_further_space`.

**Cost.** By arithmetic, about 30 B of memory per pending write until the next snapshot.
