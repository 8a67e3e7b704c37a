# A resumed export was wrong, and an export could replace a file

**Found by** the clients and operator testers, models.

**Symptom.** With exit 0, a resumed export omitted or repeated records after a change of its cursor, lacked records saved since its first start, and had damaged records or those of another network.
An output that appeared during the last fsync was replaced, and a second export could truncate a finished one.

**Cause.** The checkpoint claimed that the partial file had every record below an ID, which held only for the cursor, the network and the time of the first run.
The check for the output and the rename were two steps, and so were opening and locking the partial file.

**Fix.** A resumed export walks the whole ring with the written IDs as known ones, and merges the file into its pages, without the records that are in the cursor.
Binding the checkpoint to the cursor's hash would have left the later records out. Checkpoint version 2 has hashes of the partial file and of the network's secret.
Another network is an error. A damaged file starts over, and so does version 1, which cannot be verified. The rename does not replace, and the lock is checked against the path.

**Tests.** `resumed_export_follows_the_present_records_and_cursor`, `each_interrupted_run_keeps_the_records_of_the_earlier_ones` and `file_that_was_renamed_before_the_lock_is_not_locked`.

**Cost.** Every export hashes its output. A resumption copies the partial file once, and compares its range with the holders as an incremental export does.
