# An import beyond the quota was published in part

**Found by** the operator tester and the importer tester, both models.

**Symptoms.**
- A backup of 12 MB, restored through a peer with a quota of 8 MB, published half of its records. Every later write failed with `disk_full`.
- A published file of short rows that gained 400 long ones published 180 of them.
- With `--similar-rows skip`, an import exited with 0 although the rows that it counted as published were pending.

**Causes.** The quota check ran only for tables, and took the mean size of all rows for the new ones. The pending count covered only equal rows.

**Fix.** `import/quota.rs` sums the sizes of the new rows, or of a backup's records that are not yet own records. Counting the whole backup
would refuse its repetition. Skipped similar rows add their pending counterparts to the count. The size of the import cache is still an estimate.

**Tests.** `tests/processes/import_quota.rs`.

**Cost** (arithmetic). One more pass over the validated file. A restore lists the peer's own IDs, at 16 B each, and hashes each record again.
A backup that exceeds one peer's quota needs a higher quota.
