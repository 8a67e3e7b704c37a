# Open: an author with an upload limit stalls other peers' exports

**Found by** the partition tester, a model, on real processes. It is a regression of [asking authors for their saves](author-only-copy.md).

**How it showed.** One of 14 peers saved 40,000 records and restarted with `--upload-limit 10kB`. At another peer, a `--cursor` export with nothing new took 70.9 s, and a `--range` export 20.8 s.
Without the limit they took 0.1 s and 0.2 s. The results were right.

**Cause**, from the source. Each listing step waits for the author's `ListSaves` response, of 16 B per save. The digests that avoid this transfer cover only the first holder's page, not the cursor's IDs.
The cause for a filter is not traced.

**Attempt, not kept.** The reader cannot add the cursor's IDs to the digests, because an ID does not name its author. Instead, the author sent its keys and a digest or sketch of its saves,
and the first holder confirmed that it had them all. Simulated cursor and filter listings of 20,000 saves then took under 15 s. It was finished too late for a run on real processes.

**Test.** `known_issue_author_with_an_upload_limit_stalls_an_incremental_listing`. Its control has no limit. The filter has no test.
