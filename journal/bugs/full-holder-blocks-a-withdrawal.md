# A full holder kept farther peers from withdrawing

**Found by** the test reviewer, a model, from a failure of `members_save_writes_after_one_author_has_filled_the_network`.

**Symptom.** After a burst, a member's write stayed pending. Two of the 4 holders of its address were full, with slices of nearly twice their maximum length.
The ends of those slices had 4 nearer holders, and neither peer voted there any more.

**Cause.** One of those 4 was full and beyond its own maximum length, so it did not count for a withdrawal. It could not withdraw either, being the fourth nearest.
So one full peer made the next two fill up too. Only the timing of the burst decided whether they had shrunk before it filled. The rule is older than the changes after which the test failed.

**Fix.** A nearer holder counts up to twice its maximum length, whether or not it is full. The order of the holders is unchanged, so peers that shrink together still never count on each other.
A peer that leaves relies only on holders within their quotas, as before, and a deletion still needs 4 confirmations of each record.

| Simulation of the test's schedule, seeds 0 to 9 | All 100 writes saved | The author also sent under 1 MB |
|---|---|---|
| 46f1603d | 3 seeds | 3 |
| b563e50a | 3 | 2 |
| With the fix | 6 | 4 |
| With the fix, but without its bound of twice the length (seeds 0 to 3) | The same runs | |

On seed 0 with the burst delayed by 0.1 to 5 s, 6 of 6 runs pass with the fix, and also without it.
The 4 remaining seeds are the [open bug](uneven-quotas-keep-writes-pending.md): the nearest holders themselves are full. It was not run on real processes.

**Tests.** The test above fails on b563e50a without the fix. `nearer_full_holder_counts_for_a_withdrawal_unless_it_is_far_beyond_its_quota` states the rule.

**Cost.** A record that the full holder lacks can be in only 3 slices. The withdrawing peer keeps its copy until a fourth machine confirms it.
