# An offline peer repeats rows that its key published elsewhere (open)

**Found by** a review of the documented limits.

**Symptom.** A key is copied to a second peer, which imports a file. The first peer is offline and publishes the file again.

**Cause.** It has received nothing since, so its state equals that of a peer whose key was never used elsewhere. So does that of a reverted disk.

**Why no fix is possible.** It must treat both cases alike, and an offline import must work. Searching after every `key export` would stop offline imports for everyone
who has backed up a key. Holding rows back until a search would keep them pending while any range is uncovered.

**Test.** `known_issue_offline_peer_misses_rows_that_its_key_published_elsewhere` is expected to fail.
