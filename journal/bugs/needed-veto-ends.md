# Other peers could end a needed veto

**Found by** a reviewer, a model, by reading.

**Causes.** Any member's `lumen recover` ended the receiver's whole suspicion of a partition, also for machines that the sender had
never known. And a 257th announcement or cancellation dropped the oldest announcement.

**Fix.** `recover` sends the machines that its peer waits for. A receiver obeys only a neighbor, and keeps its suspicion if the other
missing machines are still a mass loss. The request of 0.2.0 names none and is ignored. A full table of announcements drops
cancellations first; if it must drop an announcement, it vetoes every miss until that one would have expired. A limit per sender
would add nothing, since one sender can veto anyway. A neighbor that lies can still name any machine.

**Tests.** `withdrawal::recover_ends_the_suspicion_of_neighbors_only_for_the_machines_that_its_peer_misses`, and the rule
`announcement_survives_300_further_senders_until_it_expires`.

**Cost.** A neighbor that misses many other machines, or runs another release than the sender, needs its own `lumen recover`.
