# Withdrawn records returned with an unreadable page

**Found by** the storage tester, a model, with real processes.

**Symptom.** 18 records of an unreadable page were fetched again and withdrawn. Once the page was readable, the peer listed and returned them locally for minutes.

**Cause.** `Store::restore_record` ignored retractions, so only the search for leftovers removed them, every 256 s. A retraction that became readable left its stored target in the same way.

**Fix.** A frame with a stored, matched retraction is not indexed, and the compaction of its stale file erases it. The retractions at the addresses of all restored records are then applied.

**Cost** (arithmetic). One index look-up per frame of a gap that has become readable.

**What remains.** The bytes stay on the disk while another unreadable part of that file prevents its compaction.

**Test.** `withdrawn_records_stay_withdrawn_when_either_frame_becomes_readable`.
