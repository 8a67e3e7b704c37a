# An open tab raised a peer's idle traffic 30-fold

**Found by** the page tester, a model, in Chromium with real processes.

**Symptom.** 439 kB instead of 13 kB in 93 s, among 8 peers.

**Cause.** The page measured the coverage every 30 s, and each measurement contacts every holder.

**Fix.** It measures at its start, after a change of the neighbors, their reachability or the own quorums, and every 30 s only while the result shows a fault. The text has the time of the measurement, which is marked as old after 10 minutes. Among 8 real peers, 93 s cost 15 kB with an open tab, 14 kB without one, and 438 kB with the previous release. Opening the page still costs 143 kB.

**Test.** `test_unchanged_network_is_not_measured_again`, which fails with the previous release.

**Cost.** A loss of holders that are not neighbors appears only after Measure or the next change.
