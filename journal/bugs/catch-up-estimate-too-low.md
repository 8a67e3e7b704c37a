# The estimate of a catch-up was a third of the remainder

**Found by** the page tester, a model, in Chromium with real processes.

**Symptom.** "About 55,000 left" at 148,000.

**Cause.** The estimate took the records that each source had queued for all of its range. A source queues only what discovery has found so far. The first attempts to reproduce it, with equal timestamps, were exact: it takes a receiver with records of its own, and timestamps over many years.

**Fix.** It uses each round's `missing_count`, which starts from the difference of the two root counts. With 150,000 missing and 3,000 present records among 8 real peers, the estimate at 141,000 left was 57,657 before, and at 140,596 left it is 140,894. With 150,000 present, it was 4,375 at 149,266, and is 148,286 at 148,722.

**Test.** `test_estimate_of_a_catch_up_is_near_the_remainder`, which fails with the previous release.

**Cost.** None. The estimate is still too low if the receiver has many records that the source lacks.
