# A failed checkpoint blocked every repetition of an export

**Found by** the client tester, a model, on real processes of 69876ded.

**Symptom.** After a full disk had failed the first checkpoint, the same command exited with 1 until `FILE.partial` was deleted.

**Cause.** The checkpoint's temporary file is also the marker that `FILE.partial` belongs to an export, and a failed write removed it.

**Fix.** That file stays. **Cost:** none.

**Test.** `failed_checkpoint_does_not_block_the_next_run`.
