# A stale `tail.ids` named the wrong records

**Found by** the storage tester, a model, with real processes.

**Symptom.** An upgrade was undone by copying a backup over the directories, 0.3.0 saved 200 records, and 3 of 4 holders lost a page. After the next upgrade, 16 saved records were `not_found`.

**Cause.** The file survived the restore, and the earlier release reused its offsets. Nothing bound an entry to the log's content.

**Fix.** If replay names a gap, it compares the intact records of that log file with the entries. After one mismatch it reads the file again without them, so the gap counts for the whole ring.

**Cost** (arithmetic). Two binary searches per replayed record, only in a file with a gap. No format changes.

**What remains.** If no covered record is intact, nothing contradicts the entries. Requiring an intact one would end all votes for every wholly unreadable tail. A checksum of the log in each entry could not be verified either.

**Tests.** `stale_id_file_names_no_loss` and `known_issue_stale_id_file_is_trusted_if_no_listed_frame_is_intact`.
