# Holders with slow downlinks kept a batch pending

**Found by** simulation campaigns and the core tester, a model. A fixer, also a model, measured what [the first fix](large-write-on-slow-links.md) had left.

**Symptom.** With 4 of 8 peers behind downlinks of 10 kB/s, a batch of 3 MB was still pending after 200 s in 7 of 20 seeds, and late in 5 more (simulated).

**Cause.** A slow holder accepts a request at once. As a coordinator it then took 6 s of each attempt, and in a sequential attempt 12 s. The next attempt chose it again.

**Fix.** The author remembers for 10 minutes which holders were slow with a large body, and tries them last. A sequential attempt keeps the timeout
that it has learned from a fast holder until every holder has been asked once. The same seeds take 5 to 50 s.

**Test.** `holders_with_slow_downlinks_delay_only_the_first_large_writes`.

**Cost.** A holder that was slow once coordinates no large batch of that author for 10 minutes.

**Still open.** The author finds each slow holder by waiting for it, so 5 of those 20 first batches took over 30 s:
`known_issue_first_large_write_misses_its_timeout_if_half_of_the_holders_are_slow`. An earlier hedge would multiply the upload whenever the author's own link, or every holder's, is the slow one.

**Not reproduced.** One campaign seed had a batch pending for 30 s after 3 of 8 peers were killed. In 125 directed runs with 1 to 2,000 records, the slowest took 10 s (simulated).
