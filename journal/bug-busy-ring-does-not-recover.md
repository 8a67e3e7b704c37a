# A busy ring does not recover from a partition into many groups (open)

**Found by** the stress tester, a model, with real processes.

**Symptom.** 240 peers on 4 cores are split into 20 groups for 150 s. Minutes after the heal, almost none is `complete`, and no listing finishes.

**Cause.** The slices sum to about 100 rings, so every peer must check about 100 holders before it may withdraw. In a profile after the heal, `judge_pending_ranges` took 39% of the time,
about half of it for repeated `TransferFailed` events, and `find_sources` 13%. Responses then miss the bounded suspicion timeout, live peers are removed, and each return is a merge that discards all progress.

**Tried,** together, in one run on cores that other work shared:

- No judgment after a `TransferFailed` that changes nothing.
- A merge discards only the rounds with peers that arrived again.
- Under saturation, at most 2 dials of sources at once, and a pause of one saturation margin between their selections.
- A queuing delay of up to 4 s, instead of 1 s, extends the suspicion timeout.

No peer suspected a partition at 137 s, against 52 at 169 s and 91 at 210 s in two runs without these changes. But only 1 peer was `complete`, and the slices had not shrunk. The run was stopped about a minute later,
so it does not show whether the ring recovers. The changes are not in the product.

**Test.** `test_ring_recovers_from_a_partition_into_many_groups`, expected to fail.
