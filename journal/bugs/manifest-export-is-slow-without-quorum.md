# An export from a manifest fails slowly without a quorum (open)

**Found by** the client tester, a model, on real processes and a loaded machine: 85 s for 2,000 IDs after 16 of 18 peers were killed.

**Cause.** The export reads each lacking ID, 64 at a time, also in a range that the listing has reported as uncovered.

**Not changed.** Such a read can still find an unconfirmed copy, which the export promises to write. Omitting it would trade records for time.
