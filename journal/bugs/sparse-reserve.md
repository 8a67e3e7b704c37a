# A reserve that was copied as a sparse file was trusted

**Found by** a model, as a lead from the source.

**Symptom.** After a copy that turns zeros into holes, `reserve` had its length but no disk space. A full disk would then have left no room to compact.

**Cause.** The store compared only the file's length.

**Fix.** Each start allocates the file again. If that does not fit, its length falls to the space that it can get.

**Test.** `sparse_reserve_is_allocated_at_a_start`, on a real file system that is not full.

**Cost.** One `fallocate` per start.
