# Imports and exports reported wrong outcomes

**Found by** the third clients tester, a model: on real peers, and the last two by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An offline import stored nothing, and exited with 4 for "pending". | The API's code decided the exit code. | Every error exits with 1. | `directory_without_a_stamp_requires_a_search` |
| An export without `record_id` was published again. | Only the first three names were checked. | Two metadata columns suffice. | `export_without_some_metadata_columns_is_refused` |
| An empty incremental backup was refused. | It has no signature. | `--format` decides; [the extension does not](backup-zero-bytes.md). | `empty_backup_is_valid` |
| An export failed after `FILE.partial` was deleted. | A short file was an error. | It starts over, as after other damage. | `export_restarts_after_the_deletion_of_its_partial_file` |
| A table or checkpoint left its temporary file on a full disk. | Nothing removed it. | It is removed. | `failed_write_removes_its_temporary_file` |
| An export exited with 1 after advancing its cursor. | Printing the summary failed. | That is a warning. | `export_succeeds_although_its_summary_cannot_be_printed` |

**Cost.** A script that repeats an import after the exit code 4 must also do so after 1.
