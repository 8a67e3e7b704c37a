# `--similar-rows skip` omits observations that extend a published list (open)

**Found by** the second clients tester, a model.

**Symptom.** After a site list, a file with one or two observations per site causes the question about similar rows. The answer `skip` omits one per site.

**Cause.** With one per site, the file is the list with added columns. With two, it is that list with appended rows as well, such as a second visit.

**Why no fix is possible.** Both histories give the same bytes, and `skip` must omit the rows in one of them. Only the user knows which, so the import asks, and `publish` is the right answer here.

**Test.** `known_issue_one_observation_per_listed_site_counts_as_added_columns` is expected to fail.
