# Two faults of `log.end`

**Found by** the storage tester, a model, by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A power loss during the first append reported a possible loss of writes. | The file was first synced after that append, and without it a torn write looks like damage. | A new store syncs it. | `power_loss_during_the_first_append_is_no_loss` |
| A bad sector in it failed every append. | The file is overwritten in place. | After an error, it is replaced. | `bad_sector_of_log_end_fails_only_one_append` |

**Cost.** Two fsyncs at a first start.

**Open,** without a test. A lasting fsync error in the newest log file still fails all appends, because no new file may start before the failed commit is durably cut off. The peer reports the failure and is replaced.
