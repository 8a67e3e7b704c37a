# The fault test on real processes could not see a withdrawn record

**Found by** a review of the checkers, by a model.

**Cause.** The load of `lumen-bench faults` withdrew nothing, so no run could show the [reads of withdrawn records](read-returns-withdrawn-record.md).

**Fix.** Beside the planned records, the machines save and withdraw 2 records per second. A read and a listing follow at once and after 5 s. A confirmed answer without the retraction is a violation, unless a recovery or two lost disks excuse it.
With the confirmation of hits switched off, the short run of the tests failed, with such reads from its first seconds on.

**Rejected:** making these records part of the plan. Every check of catch-ups, convergence and departures would then have to know when a record may vanish. The history omits their IDs instead.

**What remains.** The check of their erasure is left to the simulator. A run with an archive withdraws nothing, because it compares the digests of whole stores.

**Tests.** `confirmed_answer_without_a_saved_retraction_is_a_violation`, and `promises_hold_under_process_and_disk_faults`, which requires judged answers.
