# A killed peer left its upload in TMPDIR on macOS

**Found by** a review of the platform code, by reading.

**Symptom.** The uploaded file, private columns included, stayed on disk.

**Cause.** It had a name there, because the files that macOS opens through `/dev/fd` share one offset.

**Fix.** It has no name on any Unix. One import reads it at a time, and each reader rewinds first.

**Tests.** The tests of uploads cover the same code on Linux. It was not run on macOS.

**Cost.** None.
