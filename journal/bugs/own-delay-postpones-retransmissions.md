# A slow machine waited 9 s before a retransmission

**Found by** the tester of the network, a model, on real processes.

**Symptom.** On a machine that ran a tenth of the time, with 20% packet loss, a miss took up to 18 s. It is older than the retry budget: 69876ded took up to 20 s too.

**Cause.** The queuing delay was 10 times the lateness of the own timers, up to 4 s, because on a shared core the other end waits as long. A retransmission waits for 2 queuing delays, and a hedge for 5.

**Fix.** The factor applies only if contacts have reported backlogs in the last 10 s. Otherwise the lateness counts once.

**Result** (real, 12 peers, 50 s, one run each). Before: 8 misses, of which the slowest took 13.5 s, and 2 `unavailable`. After: 28 misses, the slowest in 4.8 s, and none failed. The slowest write took 5.0 s instead of 24.6 s.

**Test.** `late_timers_count_once_while_the_contacts_are_idle`.
