# Comparing a wide, sparse table is slow (no broken promise)

**Found by** the second clients tester, a model.

**Symptom.** After one matrix with 40 sparse count columns is published, the preview of another takes 1.4 s of CPU time for 10,000 rows, and 7.4 s for 40,000 (real peers, loaded machine, one run each).

**Why it stays.** The result is right, the time grows almost linearly, and no timeout covers the comparison. The manual's only rate for imports is that of its benchmark, a first import of a dense table.

**Test.** None: only a timed test could show it.
