# A dataset's withdrawal missed records while the import stamp was valid

**Found by** the client tester and the operator tester, both models, on real processes. The second case was a known issue.

**Symptom.** `withdraw --dataset` and `--replace` exited with 0, or a row was called dropped, although a record of the file stayed public.

| The record came from | The stamp was valid because |
|---|---|
| Another computer | The record was outside the peer's slice, so nothing told the peer |
| Another computer, and then a backup | The peer had all records of its author |
| The time after a backup that was copied over the data directory | A refetch had returned the records, and the import of another file had renewed it |
| An earlier release, during a rollback | That release renews it too, but writes version 1 of the record log |

**Cause.** Only an invalid stamp caused the search for records that the log lacks. But a valid one is no evidence about other computers, and none that the log is whole.

**Fix.** A command that removes rows first lists the author's records in the ring, without those that the peer has. Any result makes that command search the network. Offline, the command continues with a note.
And the file `unlogged-records-v1` keeps the second fact apart from the stamp. A backup with new records of the author, a renewal beside unsigned records and two versions of the log create it. With it, the own records are searched as the network's would be.

| Rejected | Reason |
|---|---|
| Search the ring only after `lumen key export` | Earlier releases left no mark, and a key file can be copied. |
| Always search the own records | Each record of `lumen put` with a dataset's columns would stop its withdrawal. |

**Cost.** One listing of the ring for `--replace`, `withdraw --dataset` and each import with private rows, before anything is withdrawn. It was not measured; an [export by author](../../docs/performance.md#queries) takes about 5 s among 1,000 real peers. A network that has just failed delays it until the listing gives up.
With the marker, each import reads all own records.

**What remains.** An offline command can leave another computer's row public, and after its note no problem is listed. A backup that an earlier commit restored has left no marker. After a rollback, the options and withheld rows of that time are lost.

**Tests.** `row_from_another_computer_is_noticed_despite_a_valid_stamp`, `row_from_another_computer_is_noticed_after_a_backup_has_made_it_an_own_record`, `own_record_that_an_outdated_log_lacks_is_noticed_after_the_stamp_is_renewed`, and `own_withdrawals_leave_the_stamp_valid` against needless searches.

**Regressions,** found by the import tester, a model, on real processes. At first a result invalidated the stamp, so one record from a second computer ended every offline import on the first. The stamp now stays, and a later import without removals does not search, as before; the first test above covers it.
That helps only if the record is outside the peer's slice. A peer that receives it invalidates the stamp itself, as it did before, so the tester's 4 peers still refuse: `known_issue_record_from_another_computer_ends_offline_imports`.

Two stay open, because the missed records were worse. After a copy of the data directory, the marker stays for good, and each `lumen put` with a dataset's columns counts as foreign: `known_issue_own_record_stops_a_withdrawal_after_the_data_directory_is_copied`. And the listing takes 20 s to fail just after the network is lost, also in a dry run; that has no test.
