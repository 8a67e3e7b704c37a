# `put` reported a record as pending that was not stored

**Found by** the clients tester, a model.

**Symptom.** During an import over a limited uplink, `lumen put` exited at once with 4, which means "stored, do not repeat", and had stored nothing.
The reverse was a lead: if the peer stopped during the wait, `put` exited with 1 and no ID, and a repetition made a second record.

**Cause.** `put` sent one request, and the shared error handler maps `overloaded` to 4. The peer chose the timestamp, so no request could be repeated.

**Fix.** `put` fixes the timestamp first, so all its requests are for one record. It retries an overloaded peer until `--timeout-ms`, and then exits with 1.
Its first request waits only 0.5 s, so that it knows the ID if the peer stops later. A peer that stops before its first response may or may not
have stored the record: the error then names the `--timestamp` that makes a repetition safe.

Signing in the command would give the ID sooner, but not the knowledge that the record is stored.

**Tests.** `tests/processes/put_outcomes.rs`.

**Cost** (arithmetic). Two more requests on loopback per command, and a third if the save takes over 0.5 s.
