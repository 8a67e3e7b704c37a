# Open: truncated logs at 2 of 5 killed voters ended the quorum

**Found by** the storage tester, a model, with real processes.

**Symptom.** All 5 voters were killed. Two had a truncated log, and a third a zeroed page. With all online and every saved record readable, the ring had no quorum after 45 s, in 4 of 4 runs.

**Cause.** Unconfirmed, and no control was run. Both truncated voters lose all votes, and the rule for restarts beside losses probably leaves the others no quorum.

No fix was attempted, and there is no test.
