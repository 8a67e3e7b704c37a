# A withdrawn dataset was published when an absent log file returned

**Found by** the operator tester, a model, on real processes.

**Symptom.** `withdraw --dataset` exited with 0 while the log file with its pending records was moved out. After its return, the peer published them.

**Cause.** Lost writes counted as able to return only beside unreadable bytes, and an absent file has none.

**Fix.** While the peer reports lost writes and the dataset has records that it cannot find, the command exits with 1.

**Cost.** After real damage, the user must dismiss the loss and repeat the command.

**Test.** `dataset_is_not_reported_as_withdrawn_while_its_pending_records_can_return`.

**Open,** from the same tester and without a test. After the file has returned and all rows are saved, `unfinished_import` stays until the import is repeated or dismissed.
