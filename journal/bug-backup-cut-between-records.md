# A backup that is cut between two records restored without an error (partly open)

**Found by** the operator tester, a model, as a lead.

**Symptom.** `lumen import` restored the first part and exited with 0. It printed the true count of what it restored.

**Cause.** A backup is a plain record stream, with no count or end mark. A cut inside a record is detected. `export --output` names the file only when it is finished, so the cut must come from a copy or a pipe.

**Fix.** An export is in ID order, and IDs are hashes. If all N records of a sorted file are in the first fraction f of the ring, a whole export looks like that with probability f^N.
Below 1e-9, the import restores the records and exits with 1. That covers backups of every release.

**Open.** By arithmetic, a cut that removes fewer than about 21 records passes. That file equals a whole backup of fewer records, so no reader can tell them apart. A trailer is cut off too.
A header that announces a trailer would work for new backups, but the docs define the file as a record stream, which programs parse and post to the batch endpoint.

**Tests.** `restore_of_a_backup_that_is_cut_between_records_fails`, and `known_issue_backup_without_its_last_few_records_is_restored`, which is expected to fail.

**Cost.** A sorted stream that covers only the start of the ring on purpose, such as one page of a listing, is restored with exit code 1.
