# Retractions from another machine stayed pending at the author, and delayed `leave`

**Found by** the operator tester and the core tester, models, on real processes: 27 s of pending writes without any fault, and departures that timed out after 100 s.

**Cause.** The store makes such a retraction an own record, and nothing queued it until the retry loop's next pass, up to 30 s later.
Once it was saved, a departure waited for the handoff of its range, whose backoff had grown to 40 s while the range had nothing to deliver.

**Fix.** The ingest path passes these IDs to the write queue. Waking the retry loop would not do, because each wake-up doubles its backoff.
A departure requests the handoff again whenever the store saves an own record or gains a retraction. Ranges that have failed keep their backoff, because only a retry fetches retractions.

**Cost.** The same requests, earlier. The tester's probe now sees no pending write after 1.5 s.

**Tests.** `adopted_retractions_are_saved_without_a_backoff`, `author_leaves_while_another_peer_withdraws_its_records`, and `record_that_is_saved_late_in_a_departure_is_handed_off_without_a_backoff`, which takes 35 s instead of under 5 without the fix.

**Not explained.** The timeouts of departures after `lumen recover` did not repeat in 24 simulated ones with this fix, without load. Those took 4 to 33 s.
