# A filtered export downloads every retraction (open)

**Found by** the client tester, a model, on real processes.

**Symptom.** After another author had withdrawn 40,000 records, an export of 10 records received 3.6 MB instead of 98 kB, and so did each run of its cursor.

**Cause.** A retraction matches every filter. Its target is erased, so a holder cannot tell whether that matched, and the reader needs the retraction to omit a lagging holder's copy.

**Not tried.** Holders could send only the retractions of the IDs that another holder has matched, or that a cursor has. That needs a second round trip and a new message.
