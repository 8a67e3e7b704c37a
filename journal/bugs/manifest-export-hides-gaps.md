# The files of an incomplete `--from-manifest` export looked complete

**Found by** the tester of the clients, a model. Through a paused peer, the export exited with 4. Its backup of 0 of 40 records restored with exit code 0, and its manifest named no gap.

**Cause.** The exit code looked at uncovered ranges and at unavailable IDs, but the backup and the manifest only at the ranges. The walk of a manifest's export also dropped the uncovered ranges of its pages.

**Fix.** `ExportReport::list_incomplete_ranges` decides all three. It has the address of each unavailable or unconfirmed record, so the manifest's format is unchanged.

**Test.** `record_without_a_quorum_is_unconfirmed_in_each_answer_and_file`.

## A derived manifest

**Found by** a tester, a model, by reading, and reproduced on real processes. `--from-manifest` of an incomplete manifest exited with 0, and its new manifest had the same query and no gap.

**Fix.** The report starts with the gaps of the source manifest, so the same predicate covers them. The repetition of an incomplete export therefore always exits with 4. The same test shows it.
