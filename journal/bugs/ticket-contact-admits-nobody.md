# A ticket's contact stopped admitting anybody

**Found by** the run of 40,000 peers, at 138 joins per second, and traced by the limits tester, a model, on real processes. With 0.7% of a core, the founder admitted 24 to 56 of 300 peers. With an upload limit of 20 kB/s, it admitted about 10 of 250.

**Cause.** Its queues held more than a timeout, which the transport now bounds. In membership:

- It sent up to 10 views per second, whatever its backlog or its limit, and encoded each up to 5 times.
- A joiner forgot the contacts of a referral after one failed search.
- With the new bounds, a full socket holds each request for 4 s, which was also a query's timeout, and a backlog refused the query with `Busy`. A refusal costs about as much as a referral, and only the referral ends the retries. Both by reading.

**Fix.**

- `ResponseLoad` admits no view while a response is unsent, nor for 10 backlogs after the previous one. Referring under any backlog, as in the first real runs below, would have cost a single returning peer a round trip on every busy machine. The two peers nearest to the target send theirs under any load, one at a time. Behind an upload limit, look-ups are referred too, and samples declined.
- That referral names the 2 nearest and 3 public peers. It has under 1 kB, one grant of the limit, and waits for at most 2 s.
- Membership's requests are not refused for a backlog. A joiner's retries wait 8 s, and it stores the online public contacts of each referral.
- A view is encoded once, or twice if its uncompressed size exceeds an exchange.

| One run each | Before | With the transport's bounds | And these changes |
|---|---|---|---|
| Real: 300 joiners, 0.7% of a core | 24 to 56 joined | Not run | All in 182 s; 158 s with the final rules for views. At a pace of 1.5 per second, they take 210 s. |
| Real: 250 joiners, 20 kB/s | About 10 joined | Not run | All in 146 s; 130 s with the final rules |
| Simulated: 150 joiners, 20 kB/s; the last after the last start | | 41 to 49 s (3 seeds) | 25 to 27 s (5 seeds) |

My first version gave referrals 1 s and still served everything else. That took 30 to 35 s in 4 of 7 seeds: samples and look-ups, which may wait longer, displaced the referrals.

**Tests.** `ticket_contact_with_an_upload_limit_admits_every_waiting_peer`, `backlog_and_unsent_responses_leave_views_to_the_nearest_peers`, `test_peer_with_an_upload_limit_admits_all_joiners` and `test_peer_that_has_fallen_behind_admits_all_joiners`.

**Cost.** A delegated query takes one more round trip. A busy peer still serves look-ups.

**Left.** The founder's other duties take most of its capacity: voting, introductions and comparisons of views. A joiner whose only contact is silent takes UDP for blocked, and its TCP connections cost that contact more than datagrams.
