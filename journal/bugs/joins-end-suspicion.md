# Joins during a partition ended its suspicion

**Found by** the stress tester, a model.

**Symptom.** 34 of 100 machines were cut off and saved 1,000 records. After 200 peers had joined the other side, 427 of the records were `not_found` there, and a listing omitted them.

**Cause.** A peer sees returns only inside its known range, so it forgot each missing machine that left that range. The range shrinks after a heal, but joins shrink it too.

**Fix.** A suspicion keeps all of its machines. Those outside the range are looked up by position, when their set changes and then at intervals that grow to a minute. After a heal a
search can end in the other ring, so a found machine counts as returned only once the peer has merged that ring's view of its own position.

Rejected on paper: to count both the missing and the present machines within the new range. Enough joins still leave fewer than 4 missing ones in it.

**Test.** `suspicion_outlasts_joins_on_the_own_side_and_ends_with_the_heal`.

**Cost.** During a suspicion, one search a minute for each stretch of the ring with missing machines outside the view (arithmetic). If a mass failure is followed by many joins, misses stay
`unavailable` for the hour that the guarantees state.
