# A whole incremental backup was called truncated (open for record streams)

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** The increment after an export with exit code 4 was restored whole, but with exit code 1.

**Cause.** The [truncation check](backup-cut-between-records.md) assumed uniform IDs. Such an increment has mostly those of the uncovered range.

**Fix.** The check applies only if the largest gap before the last ID is plausible for uniform IDs.

It does not apply to [the format `backup`](backup-cut-between-records.md), whose trailer is exact.

**No fix possible for `records`.** If the range starts at or near the first address, the increment equals a truncated export. The message names both causes. The check stays, because a truncated backup that passes is worse.

**Tests.** `increment_of_an_uncovered_range_is_not_truncated`. `whole_backup_is_accepted_even_if_it_is_empty_or_ends_early_in_the_ring`. `known_issue_record_stream_of_the_first_range_counts_as_truncated` is expected to fail.

**Cost.** A cut between records is not detected in a backup with such a gap, nor, by arithmetic, in one of a million others.
