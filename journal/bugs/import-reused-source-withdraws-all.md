# `--replace` with a reused `--source` withdrew every other source

**Found by** the import tester and the withdrawal tester, both models.

**Symptom.** A correction of the last of 5 daily files withdrew the 24 records of the other days.

**Cause.** The comparison was limited by a given source only, although the rows got the reused one.

**Fix.** Each record has the hash of its source, and is compared only if the import has the same one. No source equals only no source, so `--forget source` withdraws nothing either.

**Tests.** `replacement_withdraws_only_the_records_of_its_source`, and the model test.

**Cost.** None.
