# The page withdrew more than its button said, and reused its answers

**Found by** the page tester, a model.

**Symptom.** "Withdraw 2 records" withdrew 5 after another import, and "Publish 1 record and withdraw 1" withdrew 51. The answer "Publish them" stayed in the form, and published a row that was withdrawn later.

**Cause.** The button started a new run, which confirmed any plan. The form was cleared only for another file.

**Fix.** A dry run returns a digest of the records to withdraw and the rows to publish. The page sends it back, and the run compares it under the import lock. After a mismatch the page shows the new plan.
Comparing counts would miss an exchanged record. A terminal needed no change: it holds the lock from the plan to the last retraction.

The options that permit something are cleared after a publication, for another dataset or source, and once the peer has deleted the upload, as every withdrawal makes it do.

**Tests.** `test_confirmations.py` in the browser.

**Cost.** One hash over the plan, and one more request for each repeated preview.
