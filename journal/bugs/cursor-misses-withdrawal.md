# A cursor never reported the withdrawals of an interrupted run

**Found by** three testers, all models: with a kill before the cursor's rename, with a full disk at the manifest, and in the Python client's recipe before `save`. The output had the records, and no later run listed their withdrawal.

**Cause.** Both implementations reported a retraction only if the saved cursor had its target.

**Fix.** Before an output appears, or the Python client returns a page, the IDs are appended to `FILE.unsaved` and synced. Later runs write those records again, and report their retractions. The file goes once the cursor has all its IDs.
It costs 16 bytes per new record until then, and two more syncs per export, or per page of `list_records`. An export also reads the IDs of its output once more.
For a first run with 100,000 records, the cursor added 0.16 to 0.31 s to a development build's export, against 0.06 to 0.15 s in the release build of 0.3.0, in 3 runs each on an overloaded machine.

**Rejected:**

- Reading only `FILE.next`: the next run overwrites it and can be interrupted too, and the Python client has none before `save`.
- Committing `FILE.next` if its output exists: users move their outputs.
- A second section in the cursor: the Python client would rewrite the whole file for each page.

A run that 0.3.0 left interrupted has no such file, but it has a whole `FILE.next` if its output appeared. So each run first copies the new IDs of a whole `FILE.next` to `FILE.unsaved`.
A run that ended just before its output then causes the report of a withdrawal that its user does not need. A Python listing of 0.3.0 that ended before `save` has left no trace, so nothing can report its withdrawals.

**Tests.** `cursor_reports_the_withdrawals_of_a_run_that_failed_after_its_output`, and `test_cursor_reports_the_withdrawals_of_a_listing_that_was_not_saved` for each pair of a Python listing and a later listing or export.
