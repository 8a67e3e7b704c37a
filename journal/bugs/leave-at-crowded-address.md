# `leave` did not end at a crowded address

**Found by** the catch-up tester, a model. After 17,000 retractions of one ID, a holder's `leave` failed after 90 s with 16,978 records left.

**Cause.** A handoff job ends before the last address of a full list, because the next job starts at an address. If the list had only one address, the job kept one record, and the next job skipped the others. Retries and the audit did the same beyond 768 records.

**Fix.** A job takes all records of its first address. The same `leave` takes 5 s, as it does without the crowded address.

**Tests.** `leave_hands_off_an_address_with_more_records_than_a_job`, and `test_leave_hands_off_a_crowded_address` on real processes. None covers the audit.

**Cost.** Such a job holds one index entry per record of the address.
