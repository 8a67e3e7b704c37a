# Two or three slow peers made a healthy author refuse writes

**Found by** the testers of answers and of the network, both models, within an hour of [admission by backlog](../admission-by-backlog.md).

**Symptom.** With 3 of 10 peers stopped most of the time, an author saved 23 writes instead of 318, and refused 10. Beside such peers, or with a backlog of its own, a home with packet loss stopped retransmitting, and misses took 20 s.

**Cause.** The ring's backlog omitted only the longest report, although a quorum can omit 4 of 9 voters. That backlog, or the own one, also made every retry cost 5 tokens.

**Fix.** The backlog is at most 6 times the median report, unless an own request has run for 1 s or the last two were slow. Retries cost more only by that bounded value, and not by the own backlog.

**Tests.** `backlog_of_a_minority_among_idle_peers_counts_only_while_writes_are_slow` and `own_backlog_refuses_no_batch_and_no_retry`.
Real, with a first form of the fix: beside 2 and 3 slow peers of 12, 852 and 789 writes were saved and none refused, against 648 and 534 with refusals.

**Cost.** An overload of a minority is noticed a second later. The target for requests fell from 80 to 65 ms to make up for that, and a simulated tenfold overload saves 961 writes instead of 1,089.

## A slow request made the minority count

**Symptom** (real, 3 slow peers). Of 95 concurrent batches of 200 records, 7 were refused, and so were 2 of 91 writes from a home with 25% loss.

**Cause.** An own request that was slow for another reason made the minority count, and the controller remembered that as an overload for up to 10 s.

**Fix.** Only the backlog that the median bounds is remembered. That of a minority still paces concurrent requests, and refuses those behind a full queue. One request at a time always starts.

**Cost.** If a quorum does need the slow minority, each author keeps one request running, and up to 2 unsaved records. The simulated overloads end as before: a tenfold one saves 982 writes instead of 961.

**Tests.** `one_slow_batch_beside_a_slow_minority_does_not_refuse_the_next` and `slow_writes_beside_a_slow_minority_are_not_refused`.
