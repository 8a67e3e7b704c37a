# The claim clock was compared with the network times of 0.2.0

**Found by** the tester of the completeness fixes, a model, on real processes. It was a regression of [the claim clock](claims-ordered-by-wall-clock.md).

Two upgraded servers ran beside peers of 0.2.0, and one with a clock 3 minutes fast started first after a night. The servers later stopped, and new peers
saved 100 records and stopped too. When the others returned, all were `complete` and the records were `not_found`, although claims named the missing holders.

**Cause.** The estimate of an outage adds one peer's clock error to the claim clock for good. Release 0.2.0 dates claims by network time, and both releases
compared the two directly. The servers' stale claims thus continued later ones.

**Fix.**

- If either of two holder sets is from 0.2.0, one continues the other only if its `recorded_at` and its network time are both later.
- A request states whether its sender has the claim clock. If not, the response dates each claim by network time.

Never ordering such sets was rejected: every stale store of 0.2.0 would make an outage wait for holders that left long ago.

**Tests.** In `tests/rules/clocks.rs`: `leading_claim_clock_continues_a_claim_of_an_earlier_release_only_by_network_time`,
`claim_of_an_earlier_release_does_not_continue_a_later_one_with_a_lagging_claim_clock` and `conversion_to_network_time_keeps_the_age_of_the_store`.

**Cost.** One byte per round (arithmetic). Where the two orders disagree, an outage waits for the holders of both claims.

**Not repaired.** Gaps store no network time, so a mixed network still compares them across the two clocks. By reading, a lead of over 15 minutes can hide
that a store of 0.2.0 was complete within a gap, which is what exposes a restored image. This was not reproduced.
