# Concurrent writes time out if the quorum needs a holder with a download limit

**Found by** the tester of the quota and transfer fixes, a model. **Partly fixed.**

**Symptom.** On 4 machines, one with a download limit of 20 kB/s, 64 clients wrote 4 kB each. Over 80% of the writes missed their 30 s.

**Cause.** Each hedged coordinator forwarded another copy to that holder. The requests shared its limit, and timed out together.

**Fix.** If the quorum needs a holder that has sent a backoff notice, the author sends a batch that is not short to one holder after another, and 2 at a time to that holder.
With real processes, that case saved 315 of 315 writes, and the holder stored 88% of its download (one run).

**Open.** The author gets a notice only when it asks that holder itself. Attempts that start earlier still hedge, and their copies can take over 30 s of the limit.
In simulation, at a round trip of 80 ms, most writes of 64 clients that start at once time out. They are saved if one client starts per 0.5 s, but not all if two start per second.
With 6 real peers that all have the limit, and 96 clients, 52% timed out instead of 89%. Relaying the notice through the coordinator was not tried.

**Tests.** `concurrent_writes_are_saved_if_the_quorum_needs_a_limited_holder` (32 clients), and the expected failure
`known_issue_burst_misses_its_timeout_if_the_quorum_needs_a_limited_holder` (64).

**Cost.** For such a write, the author uploads 3 copies in 3 round trips. The recheck and gossip deliver the other copies.

**A failed attempt.** With no spare holder, the author did not hedge while its coordinator's request was open. The 64 clients still timed out (simulated), so the change was dropped.
By arithmetic, one copy of each write already takes 13 s of the limit, and a holder serves a request for 12 s. A fix must hold the bodies back before the first notice.
