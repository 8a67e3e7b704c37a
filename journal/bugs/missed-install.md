# A peer reported an outdated `min_voter_count` for 50 s

**Found by** a browser test, which waited that long for the newest of 9 real peers. 8 further clusters did not repeat it, so the cause below is inferred from the duration.

**Cause.** An install is sent once. A peer that misses it learns the new voters only when it is its turn to finish the change, which is up to 53 s later.

**Fix.** A later proposer asks a few holders for their histories once a change is 8 s overdue, unless it is saturated.

**Test.** `voter_that_has_missed_an_install_learns_it_within_20_seconds`.

**Cost** (arithmetic). 2 probes per address and waiting holder, once per slow change.
