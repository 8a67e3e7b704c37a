# A brief read error destroyed intact records

**Found by** the storage tester, a model.

**Symptom.** `EIO` during one request of 10 ms, or a data directory that was renamed for that long, made a peer delete 1,000 of 1,000 pending writes.
The same error during a start truncated the newest log file to 35 B, with no report.

**Cause.** A read returned zeros for `EIO` and no bytes for a missing file, so both looked like damage. The records left the index, and compaction dropped their valid frames.
Recovery took the zeros for a torn write. Other errors, such as `ESTALE`, stopped the scrub at the same offset in every pass. An unreadable `slice.state` or
`contacts.state` was replaced by the default.

**Fix.** All read errors are treated alike, in two stages.

1. The read fails, the handle is closed, and the record stays indexed. Its file is not compacted.
2. If the record is unreadable 30 s later and a test commit succeeds, it leaves the index like a damaged one, so the peer fetches it again. The snapshot lists the
   range, which is read again with a backoff. The file stays until each record in the range is readable or stored again.

Replay goes straight to the second stage and starts a new file. An I/O error on the two state files fails the start.

Either stage alone was considered. With only the first, a bad sector is never repaired, because the index still has the record. With only the second, an error of 10 ms
reports pending writes as lost and voids the peer's claims.

**Tests.** `store/read_errors.rs`, `absent_or_replaced_directory_fails_operations_and_loses_nothing`, `record_in_a_bad_sector_is_fetched_again` and
`read_error_in_a_state_file_fails_the_start_and_keeps_the_file`.

**Cost.** For 30 s, a bad sector fails every batch that includes one of its records. If it lasts, and its records are unknown or on no other peer, its file of up to 64 MiB
is never compacted. A log file that cannot be opened at all fails the start until the operator moves it away.
