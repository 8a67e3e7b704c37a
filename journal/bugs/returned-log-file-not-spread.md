# The records of a log file that returned after a recovery were denied

**Found by** the operator tester, a model, with real processes.

**Symptom.** A holder's log file was moved out, `lumen recover` ran with that holder online, and the file returned. With every peer `complete`, an export had 0 of its 200 records for about 3 s.

**Cause.** A holder that takes part in a recovery need not spread its records, and nothing noticed that the store had gained some while the peer was stopped.

**Fix.** Each start requires a spread in the ranges that have had a recovery. Detecting the return instead would need a durable flag between the store's first commit and the ledger's next write.

**Cost.** In those ranges, one more round with a quorum per start. It was not measured.

**What remains.** [The rule keeps an author with full voters `partial`](spread-at-every-start-needs-room.md). [Records that return while the peer runs](readable-records-not-spread.md) have their own rule.

**Test.** `log_file_that_returns_after_a_recovery_is_spread_before_its_peer_is_complete`.
