# A write missed its 4 copies under packet loss beside full disks (open)

**Found by** CI. Regression seed 200553 passed at a2d7dc1c and failed at 02f5ff4a. Which commit changed it is unknown; any change of timing gives a seed another schedule.

**Symptom** (simulation). With 14.5% packet loss, churn and many full disks, 1 of 164 writes was on 3 machines after 30 s. It was saved later.

**Wrong guess.** The search for responsive recipients counts full neighbors. Leaving those out changed nothing in this run, so that was not kept.

**Lead.** The author had one attempt of 55 kB that took 28 s. A large request gets no copies at its deadlines outside an overload, because it is assumed to wait for the own uplink. That this attempt had the record was not confirmed.

**Test.** The seed moved from the regression seeds to `known_issue_write_misses_its_copies_under_packet_loss_and_full_disks`, which fails on any other violation, and once the seed passes.
