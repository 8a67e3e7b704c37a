# A dry run accepted a truncated backup

**Found by** the tester of the operator's tools, a model.

**Symptom.** `import --dry-run` exited with 0 for a backup that was cut between records, although it is the only way to verify one.

**Cause.** An omission was an error only after a publication.

**Fix.** A dry run fails as the import would. The page's preview still shows the omission as a note, so that the intact part can be restored there.

**Still open:** a `records` file has no trailer, so a whole one with n records and a cut one with n records can be the same bytes. No reader can tell them apart, nor an empty export from a failed one.
Giving the format a trailer would break the programs that read it as a plain record stream, and `backup` is that format.

**Tests.** `restore_of_a_backup_that_is_cut_between_records_fails`.

**Cost.** None.
