# After the upgrade, a withdrawal left shared rows without a note

**Found by** a tester of the import, a model. It was a known issue.

**Cause.** Release 0.3.0 did not log why a record joined a dataset, so it is unproven. `withdraw --dataset` reported the unproven records without a dataset, and dropped those of another one from its count.

**Fix.** A note counts those too. They stay, as a record does that an earlier dataset has.

**Test.** `adopted_record_of_another_dataset_is_counted`.
