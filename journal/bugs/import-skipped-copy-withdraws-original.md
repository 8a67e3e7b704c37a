# A skipped duplicate withdrew the original

**Found by** the import tester, a model.

**Symptom.** Once the user had deleted a skipped second copy, the remaining row was skipped and withdrawn. A row that was skipped under one source was also omitted from the next.

**Cause.** A skipped row was stored as its content only.

**Fix.** Its entry has the source and the number of copies that were not skipped, and only a surplus copy is skipped again. Entries of 0.3.0 lack that number, so a reused skip never withdraws a record without a question.

**Tests.** `skipped_copy_never_stands_for_the_published_one_or_for_another_source`.

**Cost.** An equal row under another source causes a question.
