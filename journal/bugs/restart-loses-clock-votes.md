# A restart in a partition let a few wrong clocks set network time

**Found by** the core tester, a model, as two faults.

**Symptom.** In a partition whose small side had mostly fast clocks, a restarted peer with a correct clock saved a record dated 12 hours ahead. With slow clocks it refused true timestamps.
A restart of one second also counted as hours offline, which ended the partition suspicion: saved records were `not_found`, and an empty export exited with 0.

**Cause.** The lost machines keep their votes, but only in memory. The downtime was the new network time minus the stored one.

**Fix.** Version 3 of the contacts file stores how far each clock was from network time. While votes are lost, network time is the median of the sampled clocks without those errors. The downtime
is never longer than that corrected time says. A jump of the own clock uses the same mechanism.

Rejected: to store the lost clocks relative to the own one. If that is set meanwhile, its error gets all of their votes. The corrected median has the same weakness when most of the remaining clocks are set right,
so it is clamped to the clocks that are present. A side on which every clock is wrong therefore still gets a wrong time after a restart.

**Test.** `restarts_beside_wrong_clocks_keep_network_time_and_the_suspicion`.

**Cost.** About 14 B per neighbor machine in the contacts file (arithmetic).
