# The page's login link outlasted its 5 minutes across a suspend

**Found by** the core tester, a model, with a real process and virtual clocks.

**Symptom.** A code that was 310 s old started a session. Idle sessions and uploaded files had the same fault.

**Cause.** Their lifetimes used only the monotonic clock, which stops in a suspend.

**Fix.** `Expiry` ends a lifetime by the monotonic or the system clock, whichever comes first.

**Test.** `secret_expires_during_a_suspend`.

**Cost.** Setting the clock forward can end a link, a session or an upload early.
