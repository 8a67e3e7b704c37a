# A founder that restarts alone reports no missing quorum

**Found by** the voter tester, a model, with real processes. Open; no fix was tried.

**Symptom.** The founder of 2 peers restarts while the other is off. For 60 s it is `syncing` and its misses are `unavailable`, but `lumen_no_quorum_ratio` is 0.

**Cause.** Without a view, `list_missing_quorums` takes a sole voter for a quorum.

**Test.** `known_issue_founder_that_restarts_alone_reports_no_missing_quorum`.
