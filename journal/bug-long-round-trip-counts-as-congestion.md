# After a move to a link with a long round trip, a peer refused batches

**Found by** a tester, a model, as a lead; reproduced in simulation.

**Symptom.** With a round trip of 1.1 s, an idle author answered `overloaded`, by arithmetic for about 25 minutes.

**Cause.** The baseline of round trips rises slowly, so that it does not hide a long overload, and was that of the former link.

**Fix.** A new own IP address resets the baseline, as a start does. A lasting rise without a new address looks like congestion.

**Test.** `move_to_a_link_with_a_long_round_trip_is_no_overload` and `batch_is_admitted_after_a_move_to_a_link_with_a_long_round_trip`.

**Cost.** None.
