# Network time and the authority to confirm absence survived a pause

**Found by** the network tester, a model. The variant with short suspends was found by reading.

**Symptom.** After a pause of 400 s in which both clocks stood still, as in a virtual machine, a peer refused every true timestamp for over 10 minutes, and stayed `complete` without the records of the pause.
Any number of suspends under 20 s each started no epoch.

**Cause.** Samples are relative to the monotonic clock, so after the pause the old ones agreed with each other and outvoted the few new ones. Each jump was judged by itself.

**Fix.** A sample that is a second ahead of the same machine's previous one opens a vote, and the peer pings other machines that it has sampled. If 3 have stepped equally before 3 prove
unchanged, the pause counts as a jump of the own clock: the samples are discarded. Jumps add up, and 20 s of them start an epoch. A refusal is final for a client, so the peer samples again before it.

Relayed clocks cast no vote. They lag under load and can be forged, and either would start epochs. A first version let the majority of the answers decide after 10 s. Two clocks that were set forward
then counted as a pause on the small side of a partition.

**No fix** exists for the time until the first response, at most one heartbeat interval of 5 s: the peer's state equals that of a run without the pause. A payload that it signs then is dated too early.

**Tests.** `pause_of_both_clocks_causes_no_refusal_and_starts_an_epoch`, `short_suspends_add_up_to_an_epoch`.

**Cost.** A refusal of a future record takes one more round trip and up to 8 pings, which concurrent requests share. A neighbor whose clock is set forward causes up to 8 pings (arithmetic).
