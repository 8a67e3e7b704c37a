# The comparison of rounded rows took quadratic time

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** A preview of 60,000 rows with rounded coordinates took 21.7 s instead of 0.8 s.

**Cause.** The search that [reassigns ties](import-ties-rounded-to-even.md) ran once per copy, and queried the index twice for every pair that it reached.

**Fix.** The matches of a published row are cached, pairs are visited lazily, and a pair without an alternative is visited once. A step limit was rejected, because it would repeat rows.

**Test.** `ties_may_be_rounded_in_either_direction` checks the result. No test measures the time.

**Cost.** By arithmetic, at most 48 B per similar published row.

**Related.** The search for renamed columns was cubic in the column count, and is quadratic.

**Result.** On real peers (debug build, loaded machine, one run): 1.1 s for the 60,000 rows, 2.9 s for 1,000 rows of 300 counts, and 8.9 s for 20,000 rows of 20 counts.
