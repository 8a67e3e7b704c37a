# `leave` succeeded despite lost writes

**Found by** the second operator tester, a model.

**Symptom.** `leave` found 24 pending writes destroyed, printed that every record was handed off, and exited with 0. It did the same while 706 pending writes were in a log file that had been moved back after the start.

**Cause.** A destroyed write leaves the outbox, and the departure counted only the outbox and the index.

**Fix.** The final count includes the lost writes that have neither returned nor been dismissed. `leave` exits with 4 as soon as only they remain. The problem's message says that a returned log file needs a restart.

**Test.** `lost_writes_prevent_a_departure_until_they_are_dismissed`.

**Cost.** After a loss, the operator must dismiss it before the peer can leave.
