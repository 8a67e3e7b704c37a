# After a restore, withdrawals skipped the rows imported since the backup

**Found by** the operator tester, a model.

**Symptom.** `--replace` called such a row dropped, and `withdraw --dataset` exited with 0, while it stayed public.

**Cause.** The restore reverts the record log, so the record has no dataset.

**Fix.** A dataset stores a sum over the author's records that this peer has not signed. If a search of the network finds another sum, the unlogged records with the dataset's columns may be its rows: `--replace` asks, and `withdraw --dataset` names them and exits with 1. My first sum covered only those unlogged records. The model test showed that it changed whenever another dataset adopted some, which caused needless questions.

**Tests.** `record_from_after_the_backup_of_a_restored_directory_causes_a_question`, `dataset_is_not_reported_as_withdrawn_while_another_computer_may_have_extended_it`.

**Cost.** Where the network is searched, `withdraw --dataset` lists the author's records once more. Nothing is noticed once `lumen import` of a backup has made those records the peer's own, unless `--duplicate-check network` is given.
