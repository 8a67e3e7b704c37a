# Coverage counted full holders as complete

**Found by** the operator tester, a model.

**Symptom.** `lumen coverage` exited with 0 while over 200 of 300 saved records were on fewer than 4 machines.

**Cause.** It counted advertised states. A holder without room advertises `complete`, so that it can confirm handoffs.

**Fix.** The walk asks each holder for the states of its own status. A field in the peer record would have cost gossip whenever a full holder's state changes.

**Test.** `coverage_does_not_count_a_holder_without_room_as_complete`.

**Cost** (arithmetic). One exchange per peer, about 15 MB among 40,000, and 4 s if a holder is silent. Holders of release 0.2.0 cannot answer, so coverage is too low until they are upgraded.
