# `lumen withdraw` exited with 4 although it had signed nothing

**Found by** the tester of the clients, a model.

**Symptom.** Offline, with an ID that the peer has no copy of, it exited with the code that otherwise says that the peer finishes by itself.

**Cause.** The API code `unavailable` of the failed read became the exit code.

**Fix.** Every failure but an unknown ID exits with 1.

**Tests.** `withdrawal_names_only_a_saved_successor_and_never_changes_it`.

**Cost.** None.
