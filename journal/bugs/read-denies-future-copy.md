# A read denied a record of which it had met a copy

**Found by** the tester of the core, a model. After `lumen recover` on a peer whose clock was an hour slow, that peer answered `not_found` for 47 to 91 of 100 saved records that its only neighbor had.

**Cause.** The recovery had left those records out. The read then discarded the neighbor's valid copy as future, and still accepted the quorum's absence.

**Fix.** A read that has met a validly signed copy answers `unavailable`, because the wrong time may be its own. So a pending write from the future is now `unavailable` once a read meets it.

**Test.** `read_that_has_met_a_future_copy_confirms_no_absence`.
