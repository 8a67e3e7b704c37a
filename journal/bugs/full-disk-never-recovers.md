# A peer on a full disk did not start or did not free space

**Found by** the storage tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A peer at its quota could not start on a full disk. | The reserve was limited to the unused quota, so it was empty, and `pid` needs a block. | It keeps 16 KiB, out of the quota's share for compaction. | `store_at_its_quota_writes_a_state_file_on_a_full_disk` |
| Without `fallocate`, a full peer never compacted. | The failed allocation counted as a reserve. | The store requires as much free space instead. Writing zeros would also keep other programs out, but stall a commit for up to 64 MiB. | `store_without_preallocation_leaves_the_space_to_compact` |
| A peer stayed `partial` with a third of its log garbage. | Catch-up stopped just below the size at which compaction takes space as scarce, and no append failed. | Compaction also uses the limit of catch-up. | `garbage_is_compacted_when_bulk_room_runs_out_without_a_failed_append` |

**Cost.** Without `fallocate`, the store holds as little as with it. A nearly full disk compacts at 1/16 of garbage slightly earlier.
