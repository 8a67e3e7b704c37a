# The hint about a copy was quadratic in the columns

**Found by** the importer tester, a model.

**Symptom.** A second species matrix of 1,000 rows and 800 columns took 17 to 20 s of CPU time, and the first 0.6 s.

**Cause.** Each cell of a new row was searched linearly among the cells of each sampled record with the same date. The Bloom filter has only values, so it passes every row of a matrix.

**Fix.** The cells are sorted by column and found by binary search, and a comparison ends at the first difference too many. The second file now takes 1.1 to 1.6 s, in two runs of a development build on a busy machine.

**Tests.** The existing tests of the hint cover its results. No test is timed.

**Cost.** 8 more bytes for each cell of the sampled records.
