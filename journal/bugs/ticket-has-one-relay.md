# A ticket failed with the loss of one of two relays

**Found by** the tester of users' reports, a model, with real processes.

**How it showed.** In a network without public peers, a joiner stayed `not_joined` after the relay in its ticket had died, while the other relay worked.

**Cause.** A ticket had one relay URL, because two make it about 350 characters long, and the limit is 300.

**Fix.** A first contact that depends on relays keeps two, in a binary form of about 50 B each. All other tickets are encoded as before.

I rejected a longer ticket and a new prefix, since the documents promise both the length and `lumen2`.

**Test.** `ticket_of_a_peer_that_depends_on_relays_names_two_of_them` in `lumen-net`.

**Cost.** Release 0.2.0 [refuses some such tickets](two-relay-ticket-unreadable.md) as corrupt, so the joiner must upgrade. Two host names of over about 30 characters do not fit,
and the ticket then names one relay (arithmetic).
