# The timestamp of one column swaps day and month in another (open)

**Found by** the last tester, a model, on real processes.

**Symptom.** After `--timestamp-column entered` with `2024-05-03`, the row's `Date` of `05.03.2024` has the `@date` 2024-05-03. The date `x.2024` is read as October.

**Cause.** `parse_days` lets a timestamp decide the order in every field, since a record does not say which column it came from.

No fix was tried, and it has no test.
