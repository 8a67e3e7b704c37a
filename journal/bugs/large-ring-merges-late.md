# A large ring took hours to find another through one address

**Found by** the developer of [the probe scheduler](../probe-scheduler.md), a model, by arithmetic.

**Symptom.** In a ring of 600 known ranges, the interval between the probes of a silent contact grew to 4 hours, and to 17 behind NAT.

**Cause.** Every interval grew with the ring, to bound the load on a ticket's contacts, which all peers may share. But a contact in the own known range is probed as such
only by the neighbors of its position, whose number does not depend on the ring's size.

**Fix.** The interval of such a contact is at most 8 minutes. That covers every peer that was lost in a partition, while one former neighbor remembers it.

**Test.** `large_ring_probes_an_unlisted_contact_every_eight_minutes`. No ring of that size has run.

**Cost** (arithmetic). About 0.3 B/s for each dead former neighbor, and twice that behind NAT: at most 90 B/s per peer. Rings of under 5 known ranges are unaffected.

**Second fix.** An address outside the known range had kept the long interval. Only a ticket's contacts can be shared by the whole ring: each peer draws its other contacts by itself.
So those have the bound of 8 minutes too, also for the first probe after a start. Test: `large_ring_probes_a_distant_contact_every_eight_minutes`.
If 17 of a peer's 34 distant public contacts are offline, that is one more probe in 20 s (arithmetic).

**Open.** A ticket's address outside the known range keeps the long interval. A peer cannot tell whether it is the only one that has it.
With the same bound, 40,000 peers would send 110 probes per second to a ticket's dead address for good, and no machine's load may grow with the network.
`known_issue_large_ring_probes_a_contact_of_a_ticket_late` shows the delay.
