# Gossip and handoff were canceled while they progressed

**Found by** the core tester and the history tester, both models, and by the [seventh check](../seventh-check.md).

**Symptom.** A `complete` peer with a download limit of 20 kB/s lacked half of a burst of 7.3 MB after 10 minutes, although it had received 12.5 MB.
At 10 kB/s, two thirds of its download were offers of IDs. `leave` timed out under rate limits.

**Causes.**

1. A background round was canceled after 30 s, with its batch in transit.
2. Every holder offered the whole backlog in each round, ahead of the records.
3. A sender got no frame while the receiver was reading, so its stream failed after 60 s. Buffers hid the progress from it.
4. Neither a partly received frame nor a wait for the own rate limit counted as progress.
5. The 8 jobs of a handoff send up to 110 kB of probes at once, and each probe had 10 s.

**Fix.** The [rules for slow links](../catch-up-under-quorums.md#slow-links). Rounds and probes measure their progress with `TransferProgress`, as reads do.
Since a slow holder's round goes on, a delivery asks the next holder too after 15 s per running round.

**What else was considered.** Lifting the limit of 30 s only for rounds that receive lets one slow source claim the whole backlog for 30 minutes;
hence the window of offers. A single download per range would leave a downlink to one home uplink. The first version still canceled a round after
10 s of silence. Behind a simulated link with a deep queue, it took 562 s instead of 344 s for 3 MB, and never finished with records of 64 KiB.

**Tests.** `gossip/slow_links.rs` of the simulation suite.

**Cost.** The window starts at 64 KiB and doubles, so a `lumen sync` or gossip round of 8 MB takes about 7 more round trips (arithmetic). Catch-up has no window.
A delivery over a slow own uplink can send a part of a fifth copy. With a 0.2.0 peer there are no `Progress` frames, so long rounds fail and resume as before.
