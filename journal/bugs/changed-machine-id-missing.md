# A peer that returned under another machine ID stayed missing

**Found by** the operator tester, a model.

**Symptom.** 9 peers restarted with other values of `--machine-id`. All were `complete`, but the partition suspicion never ended: misses were `unavailable`, and exports exited with 4.

**Cause.** A return was matched by machine ID first, and only then by the peer's position.

**Fix.** The position decides: it derives from the peer key, which lies beside the store. The comparison with the remembered neighbors after a restart follows the same rule.

**Test.** `peers_that_return_under_other_machine_ids_are_not_missing`.

**Cost.** A new peer at exactly a missing peer's position counts as its return, with a chance of 1 in 4 billion per pair.
