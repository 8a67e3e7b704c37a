# The remains of a torn write kept withdrawn payloads

**Found by** the retraction tester, a model, with a kill at `fdatasync` and one zeroed page.

**Symptom.** 620 s after the withdrawal, a log of 54 MB still had a part of a payload.

**Cause.** Recovery commits a gap between valid frames. No index entry names it, so no erasure does. Only the scrub found it, after hours.

**Fix.** Replay marks a file with such a gap as stale, so the next maintenance compacts it. Zeroing the gap would be cheaper, but is another overwrite beside live frames, and would miss the gaps that earlier releases have committed.

**Cost.** One compaction of up to 64 MiB after a power loss that leaves a gap.

**Test.** `remains_of_a_torn_write_keep_no_withdrawn_payload`.
