# A damaged `partial` holder counted as a returned replica

**Found by** the tester of the completeness fixes, a model.

**Symptom.** 4 `partial` peers saved 100 records and stopped. One lost its log and returned with the last complete holders. All became `complete`, and an export wrote 0 records with exit 0, while 3 intact copies were offline.

**Cause.** The rule asked only whether a holder had returned. A store that had never been complete also kept no mark of its damage.

**Fix.** Such a store is marked too. Damaged and missing holders together count toward a lost write quorum, also among the former holders of a lagging store. Once none is missing, nothing is left to wait for.

**Test.** `damaged_partial_holder_does_not_count_as_a_replica`.

**Cost.** Misses in that range are `unavailable` until one intact holder returns.
