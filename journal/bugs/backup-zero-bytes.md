# A backup of 0 bytes was restored with exit code 0

**Found by** the tester of the import fixes, a model, as a lead.

**Symptom.** The empty file that a failed copy or a redirected export leaves passed as a backup.

**Cause.** The fix for empty increments accepted any empty file with the extension `.records`.

**Fix.** That part is undone: the import names both causes, and asks for `--format records`.

An export in [the format `backup`](backup-cut-between-records.md) is never empty, and restores without an option.

**No fix possible for `records`.** A valid stream without records needs that option too. The two files are identical.

**Tests.** `zero_byte_backup_causes_a_question`. `backup_restores_from_a_file_or_a_pipe_even_without_records`. `known_issue_empty_record_stream_needs_a_format_to_restore` is expected to fail.

**Cost.** The open case.
