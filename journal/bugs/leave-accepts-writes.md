# `leave` succeeded while the peer accepted writes

**Found by** the operator tester, a model. A batch whose upload ended 0.2 s after the handoff was answered with `pending`. `leave` exited
with 0, and all 1,000 records were `not_found` once the directory was deleted.

**Cause.** The departure counted the remaining records with nothing to exclude an append, and requests ran for another second.

**Fix.** Each append of own records holds a read lock. The departure takes the write lock for its last count, and a count of zero
makes every later write fail as `unavailable`. Refusing writes from the start of `leave` would be simpler, but a departure that
times out would then have refused 10 minutes of writes for nothing. A store with unreadable bytes cannot leave either, because its
counts omit them (pointed out by the developer of the storage fixes, a model).

**Test.** `leave::every_write_that_a_leaving_peer_accepts_is_handed_off`.

**Cost.** One uncontended lock per write request; not measured. A client that never stops writing can make `leave` time out.
