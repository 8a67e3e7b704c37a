# After a move to a link with a long round trip, a peer refused batches

**Found by** a tester, a model, as a lead; reproduced in simulation.

**Symptom.** With a round trip of 1.1 s, an idle author answered `overloaded`, by arithmetic for about 25 minutes.

**Cause.** The baseline of round trips rises slowly, so that it does not hide a long overload, and was that of the former link.

**Fix.** A new own IP address resets the baseline, as a start does.

**Test.** `move_to_a_link_with_a_long_round_trip_is_no_overload` and `batch_is_admitted_after_a_move_to_a_link_with_a_long_round_trip`.

**Cost.** None.

## Without a new address

A lasting rise at the same IP address still refused batches. A queue varies, because its senders react to it, and a path does not. So a round trip that has varied by
under 250 ms for a minute no longer counts toward the write delay. Any delay above it does, and it is forgotten as soon as responses are faster.

I rejected raising the baseline itself, because a queue that is always full is constant too. Timeouts, background work and the bound of 25 s on the backlog still see the whole delay.
Round trips over 2 s never count as constant, so an overload cannot raise the level step by step.

**Tests.** `batch_is_admitted_a_minute_after_a_lasting_rise_of_the_round_trip` and the two after it. It has not run on real processes.

**Cost** (arithmetic). Under a constant overload, an author admits a backlog of 25 s instead of 5 s after a minute. Batches can still be refused in the first minute,
and for longer on a path with over 250 ms of jitter.
