# A new peer never joined if its contact's routes had departed

**Found by** a rehearsal with 4,000 real peers. While three quarters were replaced within 50 s, 17 of 3,000 new peers had not joined after 60 s. A second ticket worked at once.

**Cause.** A referral named the 8 routes nearest to the target. If all had left, every retry got the same 8. Such a peer used to [claim a gap](new-peer-claims-a-gap.md), which I had just removed.
The simulator shows this; the 17 peers themselves were not traced. By arithmetic, a ticket whose only monitored contact leaves at once gives a similar rate.

**Fix.**

- A referral has 2 neighbors of the responder. They are online, and their tables have other routes.
- A new peer stores only contacts that are known to be online, and its longer timeout applies only while nobody answers.
- A ticket prefers a neighbor that is not leaving, and lists only neighbors once a fifth of the view has recently gone offline.

With 400 simulated peers, of which about 300 depart, the last of 40 new peers joined after 25 s, 44 s and not within 5 minutes (3 seeds). It now takes 2.2 s (the last of those seeds).

**Tests.** `new_peers_join_although_most_routes_of_their_contact_have_departed`. The rule for tickets is a precaution that no test needs: `ticket_lists_only_online_peers_after_many_departures` also passes without it.

**Cost.** A ticket from such a time has contacts with shorter uptimes.
