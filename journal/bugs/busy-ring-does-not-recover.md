# A busy ring does not recover from a partition into many groups

Later changes ended this. With a release build on 3 cores of a loaded machine, both tests passed in one run each, in 320 s and 154 s with their set-ups, so they are no longer expected failures.
Which change did it was not measured. The rest of this entry describes the state before them.

**Found by** the stress tester, a model, with real processes.

**Symptom.** 240 peers on 4 cores are split into 20 groups for 150 s. Minutes after the heal, almost none is `complete`, and no listing finishes.

**Cause.** The slices sum to about 100 rings, so every peer must check about 100 holders before it may withdraw. In a profile after the heal, `judge_pending_ranges` took 39% of the time,
about half of it for repeated `TransferFailed` events, and `find_sources` 13%. Responses then miss the bounded suspicion timeout, live peers are removed, and each return is a merge that discards all progress.

**First attempt,** all together, in one run on cores that other work shared:

- No judgment after a `TransferFailed` that changes nothing.
- A merge discards only the rounds with peers that arrived again.
- Under saturation, at most 2 dials of sources at once, and a pause of one saturation margin between their selections.
- A queuing delay of up to 4 s, instead of 1 s, extends the suspicion timeout.

No peer suspected a partition at 137 s, against 52 at 169 s and 91 at 210 s in two runs without these changes. But only 1 peer was `complete`, and the slices had not shrunk. The run was stopped about a minute later,
so it does not show whether the ring recovers.

**Second attempt,** which is in the product. Each row includes the earlier ones, and is one run of real processes on a shared host. No change was measured by itself.

| Changes | Sum of the slices, from about 105 rings | Peers that suspect a partition | False suspicions of a peer per minute |
|---|---|---|---|
| None | 73 at 633 s, when 123 peers were `syncing` | 181 | Not counted |
| Judgments are deferred beyond a twentieth of a peer's time. Under overload, catch-up dials one source at a time, and the suspicion timeout follows the peak delay. A merge keeps the rounds of earlier ones. | 100 at 241 s | 11 | 5,600 and rising |
| No suspicion before a silence of 16 queuing delays. Catch-up yields to the uploads of a merge. | 98 at 294 s | 2 | 950 |
| Responses after 20 s count in a rising overload. Saturated peers upload to any long overlap, and compare views and resize less often. | 46 at 840 s, and falling | 0 | 20 to 430 |

- Cheaper judgments did not suffice. Each suspicion and its refutation reach every link of every neighbor, and that alone sustained the overload.
- About 10 peers then sent most suspicions. A socket held up to 8 MB, and responses older than 20 s were ignored, so those peers probably measured no delay at all.
- In the last run, every peer began its checks with the lowest peer IDs, which then answered nobody, and catch-up resumed in each dip of the delay. Both are changed, but that build has not run this case.

**Open.** The ring no longer gets worse, but no peer was `complete` when the last run was stopped at 840 s. Whether the recovery ends is not shown.

**Cost** (arithmetic). Under a queuing delay of 5 s, a dead peer is removed after about 150 s instead of 80 s. A busy peer promotes a range up to 10 s later.

**Tests.** `test_ring_recovers_from_a_partition_into_many_groups` and `test_ring_recovers_from_a_restart_of_all_peers`, with `LUMEN_LARGE_TESTS=1`. Single mechanisms are tested in `rules/overload.rs`, `judgment_pacing.rs`,
`suspicion_timeout_follows_the_peak_of_an_overload`, `overload_explains_a_silence_of_16_queuing_delays` and `responses_after_20_seconds_count_only_in_a_rising_overload`.
No test fails without the changes to the order and pace of rounds; `group_that_merges_under_overload_shrinks_and_becomes_complete` only shows that they let a merge end.

**A restart of all peers** is open too. With all changes, none of 400 peers on one core was `complete` after 742 s, and the slices had grown to 22 rings. Release 0.2.0 had 159 after 655 s,
in a run on another day. Without the changes, the state after 191 s was about the same as with them, but that run went no further. So a regression, from these changes or earlier ones, is not ruled out.
