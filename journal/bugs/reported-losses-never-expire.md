# Losses that a source had reported never expired

**Found by** the reviewer of the changed tests, a model, in the simulator. It came with [the count of lost replicas](catch-up-omits-last-replicas.md).

**Symptom.** After 2 holders were killed, one holder that stalled its rounds kept a restarted peer `partial` for over 90 minutes.

**Cause.** A loss counts for 10 minutes, but a source's list of losses was kept with its check, and a checked source was not asked again.

**Fix.** While failing holders block a range, each peer that has reported losses is checked again.

**Test.** `losses_that_a_source_reported_expire`.

**Cost.** One check of each such peer every 30 s while the range is blocked. For those 10 minutes, a stalling holder still delays `complete` beyond the promised 30 s.
