# An I/O error at a start ended every quorum

**Found by** the storage tester by reading and once under load, and shown by a second model with failing reads of `log.end`.

**Symptom.** All peers restarted, and on half of them one read failed. No record was missing, but all writes stayed pending until `lumen recover`.

**Cause.** An unreadable `log.end` may have the damage flag, so it counted as damage on the whole ring. So did a torn erasure whose repair had failed.

**Fix.** Both steps get 3 attempts, and then fail the start, which changes no vote. A bad sector must not block the peer for good, so the third start in a row goes on as before. The length of an empty file counts them.
Skipping the frames of `erasure.state` in the replay would not cover their garbled neighbors.

**Cost.** A lasting error takes two more starts.

**The log itself.** A read error in the part that a start replays costs only the addresses of [its records](wide-damage-after-the-snapshot.md). If they are unknown, it fails two starts in the same way (`read_error_at_unknown_records_is_damage_only_if_it_outlasts_two_starts`).

**Tests.** `read_error_of_log_end_is_damage_only_if_it_outlasts_two_starts` and `torn_erasure_of_an_earlier_release_is_finished_also_after_a_write_error`.
