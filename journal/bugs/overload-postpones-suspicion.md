# An overload postponed the suspicion of peers that were gone

**Found by** the limits tester, a model, on real processes. 90 s into a partition of a saturated ring, views still had 74 to 78 of 93 peers. Requests kept waiting for the other side, which sustained the saturation.

**Cause.** Any queuing delay over 1 s excused a silence of 16 times that delay. Timers that are 0.4 s late count as a delay of 4 s, so a suspicion took 64 s.

**Fix.** The long wait needs a sign that concerns the link: the neighbor was busy at its last response, it still sends other datagrams, the own backlog is over 1 s, or no other link has answered a later heartbeat.
Otherwise a suspicion takes at most 22 s at that delay (arithmetic). A heartbeat's timeout grows less with the delay, and a busy peer answers it instead of refusing it.

In the other direction, a backlog at only the public peers gave no queuing delay, and caused false suspicions (the admission engineer, a model, in simulation). The first three signs therefore give 24 s without any delay. I did not repeat that simulation.

I did not count every datagram as a sign of life. A peer that can send but not receive would then never be suspected.

**Test.** `overload_explains_no_long_silence_of_an_idle_peer_while_other_links_answer`.

**Cost.** A peer that dies just after it reported a backlog is suspected after 24 s instead of 8. A starved peer that drops all heartbeats of a new monitor is suspected sooner. When 350 real peers restarted on one core, which was then saturated for 200 s, none was suspected (one run).

**Left.** A suspected peer still stays in the view for up to 58 s under such an overload, and look-ups list it. Removing a live peer costs more.
