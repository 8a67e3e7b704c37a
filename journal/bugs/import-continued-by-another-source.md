# An import of another source ended an unfinished one

**Found by** the client tester, a model, on real processes.

**Symptom.** A killed or deferred import of one `--source` counted as continued after an import of another, so the status no longer named its missing rows or public records.

**Cause.** The log compared the dataset and the row counts, and did not know a reused source.

**Fix.** The plan of an import has its effective source, which must be equal. The problem of a `--replace` also says that its records can stay public.

**Cost.** An unfinished import of an earlier release with a reused source is continued only by the same rows.

**Test.** `only_its_own_source_continues_an_unfinished_replacement`.

**Open,** from the same tester and without a test. Equal rows continue an import in any dataset, so a renamed copy ends a deferred `--replace` whose old record it cannot withdraw. The fix above leaves that rule unchanged (by reading).
