# The import stamp survived a restore

**Found by** the importer tester and the operator tester, both models.

**Symptom.** On real peers, a restored directory compared only with its own records, and published saved rows again. The backup was taken during an import,
or the file system had no creation times.

**Cause.** Overwriting the stamp keeps its inode number and creation time, and inode numbers are reused.

**Fix.** `import-stamp-ctime-v1` holds the stamp's ctime, which every write changes. An import also replaces the stamp after its publication.
An undismissed lost write or an unreadable part of the log causes a search too.

**Open.** A reverted disk image keeps its ctimes, and nothing local shows that a key was used elsewhere. Only a search at every import would find those rows,
and it cannot work offline.

**Tests.** `stamp_that_is_overwritten_with_its_own_content_is_invalid`. A lost log file did not reproduce the fault:
`lost_log_files_require_a_search` passes on 0.2.0 too. `known_issue_offline_peer_misses_rows_that_its_key_published_elsewhere` is expected to fail.

**Cost.** Four more fsync calls per import (by count). A `chmod`, `chown` or hard link of the stamp makes the next import search the ring.
