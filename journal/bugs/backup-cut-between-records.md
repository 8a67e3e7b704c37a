# A backup that is cut between two records restored without an error (open for record streams)

**Found by** the operator tester, a model, as a lead.

**Symptom.** `lumen import` restored the first part and exited with 0. It printed the true count of what it restored.

**Cause.** A backup is a plain record stream, with no count or end mark. A cut inside a record is detected. `export --output` names the file only when it is finished, so the cut must come from a copy or a pipe.

**First fix.** An export is in ID order, and IDs are hashes. If all N records of a sorted file are in the first fraction f of the ring, a whole export looks like that with probability f^N.
Below 1e-9, the import restores the records and exits with 1. By arithmetic, a cut that removes up to 20 records passed. The guess also failed for
[empty backups](backup-zero-bytes.md) and [increments](backup-increment-called-truncated.md).

**Fix.** A backup has its own format, `backup`: a versioned header announces a trailer, which has the record count. The guess applies only to files without them.

| Rejected | Reason |
|---|---|
| The two entries in the format `records` | 0.2.0 documents it as a record stream. Programs that parse it, as several testers' checkers do, or post it to the batch endpoint, would meet two malformed records. |
| Signed records as markers | Those programs would publish or count them silently. |
| The lowest ID last, as an end mark | Exports are promised in ID order, and an empty file has no order. |
| A second file with the count | A pipe has none, and a copy loses it. |

**No fix possible for `records`,** which includes every backup of 0.2.0. A stream without its last records has the same bytes as a whole export of fewer records. The import says so in a note.

**Tests.** `import::tests::backups`, `resumed_backup_has_one_header_and_one_trailer`, `restore_of_a_backup_that_is_cut_between_records_fails`.
`known_issue_record_stream_without_its_last_few_records_is_restored` is expected to fail.

**Cost.** 41 B per backup. A backup script must change its format to gain the check, and 0.2.0 cannot restore that format. A sorted stream that covers only the start of the ring on purpose, such as one page of a listing, is restored with exit code 1.
