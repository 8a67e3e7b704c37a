# A backup that fitted the quota was restored only in part

**Found by** the operator tester, a model, on real processes.

**Symptom.** On 4 machines, a peer with a quota of 30 MB held 17 MB as replicas. The import of their backup failed after 1,049 of 1,700 records.

**Cause.** A replica that becomes an own record is appended again, and only compaction frees the old frame. The import waited for space only if a handoff was possible.

**Fix.** Otherwise it waits until no own record has been stored for 15 s.

**Test.** `restore_over_replicas_waits_for_compaction`.

**Cost.** An import that cannot get space fails 15 s later.
