# No command could withdraw a record on a full disk

**Found by** the withdrawal tester, a model.

**Symptom.** `withdraw`, `withdraw --dataset`, `--replace` and `POST /v1/withdrawals` failed with `No space left on device`, although the store takes retractions there.

**Cause.** They first replace the stamp, the datasets and the list of withheld rows, and those writes did not borrow from the reserve.

**Fix.** They borrow, also from the process of a command. The log entries of new records do not, because the store refuses those records. If the reserve is used up, the API answers `disk_full`.

Borrowing alone withdrew 3 records and then failed for 97: a small store had a reserve of little more than 16 KiB, of which each new file takes a block, and its retractions were longer than their targets. From its first own record on, a store now reserves 256 KiB for the files beside the log, within the old bound of half a log file. That minimum for every store broke the tests of holders with a disk of 400 kB.

**Tests.** `commands_withdraw_records_on_a_full_file_system`.

**Cost.** Up to 270 KiB more reserve at an author. No lock orders a command and the peer, so the peer can take borrowed space back first, and the command then borrows more.

**The rows of `--replace`** needed space in `TMPDIR`, which is usually on the same disk. On Linux, their file now moves to memory when a write finds no space, up to 256 MiB (`replacement_works_if_the_temporary_directory_is_full`). The copy of stdin does not.
