# The page's count of missed records was a third too low

**Found by** the page tester, a model, with real processes.

**Symptom.** A peer that missed 600 records and restarted at once showed about 400 as "Fetched by sync".

**Cause.** The author was still sending its writes, so those did not come by sync. No figure counted them. [A first fix](page-silent-omissions.md) only said so, and deleted the test.

**Fix.** The ingest path counts every new record from another peer, inside the write, so that a cancelled request cannot skip the count. The page shows that total as "New from peers", with the share of sync below it.

**Test.** `test_fetched_count_has_every_missed_record` is restored, without its mark of an expected failure.

**Cost.** One field in the status, `received_record_count`.
