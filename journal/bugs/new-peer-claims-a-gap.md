# A new peer took silent peers for a gap in the ring

**Found by** the membership engineer, a model, by reading, and shown in simulation. It fits the peers that [took a third of the ring](../saturation-collapse.md) after a join under saturation.

**Cause.** After two failed searches, a peer claims the range that no responder knows. A timeout at the ticket's contact counted as the first. One referral to unreachable peers then gave a view of almost only that contact.

**Fix.** A peer that has never joined claims no gap, because the members close it. No peer claims one in a search in which a peer was too busy to answer.

**Test.** `new_peer_keeps_the_contacts_of_a_referral_and_claims_no_gap`.

**Cost.** A new peer whose position lies in a real gap waits until the members have closed it. The claim had also hidden [a dead end of searches](referral-names-only-offline-routes.md).
