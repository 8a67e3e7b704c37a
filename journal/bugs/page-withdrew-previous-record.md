# The page withdrew another record than the one it showed

**Found by** the client tester, a model, with a peer that was suspended for 2 s.

**Symptom.** Press "Withdraw…" on one record and open another while the page counts. The first one's confirmation appeared below the second, and erased the first for good.

**Cause.** All withdrawals of a panel wrote into one element, whenever their responses arrived.

**Fix.** Each withdrawal has its own element, which the next look-up or withdrawal removes from the page.

**Test.** `test_late_count_is_not_offered_below_another_record`, which fails with the previous release.

**Cost.** None.
