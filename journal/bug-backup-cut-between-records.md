# A backup that is cut between two records restores without an error (open)

**Found by** the operator tester, a model, as a lead.

**Symptom.** `lumen import` restores the first part and exits with 0. It prints the true count of what it restored.

**Cause.** A backup is a plain record stream, with no count or end mark. A cut inside a record is detected. `export --output` names the file only when it is finished, so the cut must come from a copy or a pipe.

**Considered, not built.** The cut file equals a whole backup of fewer records, so no reader can tell them apart. A trailer alone is cut off too. A header that announces a trailer
would work for new backups, but the docs define the file as a record stream, which programs parse and post to the batch endpoint.

**Test.** `known_issue_backup_that_is_cut_between_records_is_refused`.
