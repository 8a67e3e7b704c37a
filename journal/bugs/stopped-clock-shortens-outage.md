# One stopped clock made a long outage count as churn

**Found by** the core tester, a model, on real processes.

**Symptom.** Two of three machines returned after a day, one with the time of its shutdown. Both became `complete`, and the records that the third had saved with later peers were `not_found`.

**Cause.** After a short outage, a minority of the last holders may be missing. Two machines have no median, so one clock decided that the outage was short.

**Fix.** A claim in a round carries its sender's network time. With fewer than 3 machines online, the outage must be short by all of them. Requiring 3 machines was rejected:
two of three could then never resume after a brief power loss.

**Test.** `outage_is_short_only_if_both_of_two_clocks_agree`.

**Cost.** Up to 9 bytes per claim in a round (arithmetic). Two machines wait for all last holders if one has a wrong clock or runs 0.2.0.

**Limit.** If all returned clocks have stopped, the run equals one with a short outage.
