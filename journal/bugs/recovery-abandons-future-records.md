# `lumen recover` abandoned the records that a slow clock took for future ones

**Found by** the tester of the core, a model, on real processes. One of two survivors had a clock that was an hour slow. The recovery exited with 0, and that peer denied 47 and 91 of 100 saved records that the other had.

**Cause.** After 45 s, the runner installed its voters although a holder had withheld single records, which it took for records from the future. With one neighbor, only its own clock said so.

**Fix.** The runner installs nothing at those addresses, or in their chunks if there are several, and fails with both machines' names.

**Test.** `recovery_abandons_no_record_that_a_slow_clock_takes_for_a_future_one`.

**Cost.** A replica that really is dated in the future keeps its address without a quorum, and makes `lumen recover` fail for that part, until its date. An author's own pending writes do not.
