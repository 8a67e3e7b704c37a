# `missing_counts` can include withdrawn records (open)

**Found by** the last tester, a model, on real processes.

**Symptom.** Two of 8 peers were paused during saved withdrawals. In 6 of 408 listings just after they resumed, the count was too high, with exit code 0. The listed records were right.

**Likely cause,** by reading. The first store's snapshot has a target beside its new retraction, and `StepComparison::new` corrects the count only for the retractions of other stores.

No fix was tried, and it has no test.
