# The page advised more peers for a lost quorum, and its header lagged

**Found by** the page tester, a model, in Chromium with real processes.

**Symptom.** With 4 of 7 holders of an address killed, Coverage said "Start more peers", which restores no quorum. After a pause the header kept a warning for 28 s. After 4 of 8 peers were killed it stayed green for over 20 s. A paused peer was "reachable directly", a whole slice was "Part of this slice", and one message said "Only 1 neighbors".

**Cause.** The page ignored `ranges_without_quorum`. A measurement during a pause waits for timeouts, and the pause after it was 10 times its duration, a rule meant for requests that cost CPU time. The header waited for the peer to drop its silent neighbors: in one timed run it suspected them after 10.6 s, dropped them after 21 to 27.5 s, and reported the problem after 27.8 s.

**Fix.** Coverage names the missing machines and the remedy of `lumen coverage`. A measurement during a pause never reaches the header, and the next one follows 3 s after a change. The header warns once more than a quarter of the neighbors are silent, and that count starts a measurement too. The first 10 s remain: a peer would have to probe more often to shorten them.

**Test.** `test_network_states.py`. Its tests of these states fail with the previous release.

**Cost.** None.
