# Concurrent writes of one payload became one record

**Found by** the clients tester, a model.

**Symptom.** 500 concurrent writes of one payload were all `saved`, and an export had 498 or 499 records.

**Cause.** The peer signed with the current microsecond, which two threads can share, and signatures are deterministic.

**Fix.** The peer hands out each timestamp once. The status draws from the same source, because `lumen put` signs with its time. After network time steps back by over a second,
timestamps follow it: staying ahead would have writes refused after a fast clock is corrected. A collision then needs the same payload in the same microsecond of the repeated interval.

**Tests.** `equal_payloads_in_one_microsecond_become_distinct_records`, `timestamps_ascend_unless_network_time_steps_far_back`.

**Cost.** One lock per signed payload.
