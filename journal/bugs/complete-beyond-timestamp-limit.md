# A peer was `complete` without saved records beyond its timestamp limit

**Found by** the checker of a rehearsal on 100 machines, in 1 of 67 catch-ups, and again by the network tester, a model.

**Symptom.** A new peer whose network time was about 70 s slow became `complete` without 3 saved records dated 231 to 233 s ahead.

**Cause.** A check compared only the records up to the own timestamp limit. A wrong time thus hid the very records that would have revealed it.

**Fix.** A check compares 5 minutes beyond the limit, and everything while the own samples do not confirm network time. A holder that has such a record sends it, ingest refuses it, and the check fails. A saved
record is on 3 machines, so the range stays `partial` until the limit admits it. Retries keep the first bound, so steady writes near the limit cannot prolong the wait beyond 5 minutes.

Rejected: a new response field with the latest timestamp. Peers of 0.2.0 could not give it, whereas a signed record is evidence from any release. Also rejected: no bound at all. Pending writes dated a year ahead
on 3 machines would block a range for that year.

The fix does not cover a network time that is confirmed and yet over 5 minutes slow. That takes a majority of wrong clocks.

**Test.** `joiner_is_not_complete_without_saved_records_beyond_its_timestamp_limit`.

**Cost.** None while network times agree. Otherwise `complete` waits for their difference and one retry delay, and each retry downloads the refused records again.
