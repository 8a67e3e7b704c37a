# Read errors at all holders left a range `partial`

**Found by** the durability tester, a model.

**Symptom.** Every read failed for 45 s at all holders. All records returned, but 225 s later misses were still `unavailable`.

**Cause.** After 30 s, unreadable records count as damaged, so that the peer fetches other copies. That voids its claims, and no complete holder remained.

**Fix.** A disk that takes no writes was already exempt, because it cannot store other copies. So is one that returns neither the start of the file nor the test commit.
Its records stay indexed, their reads fail, and it confirms none of them.

**Test.** `disk_that_returns_no_new_write_reports_no_damage`.

**Cost.** Such a peer stays `complete`, with the problem `disk_read_failed`.

**Limit.** If only a part of each log is unreadable for over 30 s, and it holds the same record at all holders, the claims are still void after the record returns.
