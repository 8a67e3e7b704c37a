# The simulator judged too few misses after a recovery

**Found by** the review of the checker, by a model. 43 of 1,592 runs had unjudged misses.

**Cause.** A record counted as abandoned unless a holder had it, although a recovery also takes the copies of authors. That excuse, and the one for too many reverted disks, lasted to the end of the run.

**Fix.** Any reachable copy counts. An abandoned record is required again once a restarted holder of it is complete. Both excuses end once a copy has been connected for the 10 minutes of P2.

**Test.** `recovery_excuses_no_miss_of_a_record_whose_author_was_online`, `abandoned_record_is_required_once_a_returned_holder_is_complete_or_has_had_time_to_converge` and `reverted_disks_excuse_no_miss_once_the_holders_have_converged`.

**Cost.** None.
