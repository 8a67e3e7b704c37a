# Forked workers kept a Python cursor locked

**Found by** the API tester, a model, on real processes. A process pool started during a listing, which raised. `save` then failed, because the cursor was in use.

**Cause.** The cursor released its `flock` by closing the file, but the workers had inherited the descriptor.

**Fix.** The process that took the lock unlocks explicitly. A forked process only closes its descriptor.

**Test.** `test_forked_worker_does_not_keep_the_cursor_locked`.

**Cost.** None.
