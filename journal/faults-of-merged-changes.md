# Faults that only the merged changes had

The overlapped check, the batched pushes, the author's own vote and the new sizing of slices each passed the tests of their modules. Together they failed nine others.
Each failure was traced, because any change of timing makes a seeded test pass or fail by chance. All figures are of simulation unless they say otherwise.

| Failure | Wrong guess | Cause | Change |
|---|---|---|---|
| A dry run of `recover` named an online machine as missing. | Histories that arrive in parts use up a voter's 4 requests. Not counting those changed nothing. | An outdated hint used them up on a range that the voter did not hold, before a newer history named it in another. | A voter is asked for a new range even without requests left. |
| 2,000 future writes cost their addresses the quorum, and the test ran for 500 s. | The quadratic range subtraction of the previous change | An author gave its own vote whenever the others were late. A write that has had that vote must be in every later one, so 4 of 8 voters withheld theirs. | The own vote is given only where it completes a quorum. |
| A recovery beside unreadable records gave up. | One timeout per cause of failure would suffice. | The damage was found in three waves, at 96, 127 and 148 s. The last ended the new quorum while the recovery waited to see it. | It retries while the cause changes, and restarts again, for up to 3 minutes. |
| A peer with an MTU of 1,200 B lacked records after 60 s (real processes). | Medium pushes in datagrams are lost at that MTU. Dialing until the MTU is known gained nothing. | The write preceded the news of that peer's join. The batch's first record counted as a short write, which hid all arrivals from gossip for 24 s, and the next round was at 52 s. | Hiding needs 2 short writes. The slow runs took 8 to 19 s instead of 39 to 57 s (12 and 8 runs). |
| After a heal, a voter lacked 13 records for over 45 s. | Only holders without a vote are left out. | A retry saved them before the upload to that voter had its turn, and retries did not push. | A repeated batch of up to 8 KiB is pushed to each holder that answered without it. |
| In seed 200553, 11 writes were not on 4 machines within 30 s. | The pushes of the previous row delay the retry. | After its hedge had failed, an attempt waited 30 s for the stream of a silent coordinator. | For a batch of up to 8 KiB, that wait ends after 3 s. |
| The last peer to join lacked 6 records, 5 s after their save. | | It was `complete` 240 ms after it took its slice, sooner than the coordinator heard of it. No promise covers that. | [The test was replaced](test-change-review-8.md). |
| 2,400 stalled streams took 49 MiB, against a limit of 48. | | Each held the state of a whole round while it waited for its request. | Boxing that state gave 42.5 MiB. |

## Not fixed

Seed 70 once failed with deletions that had "complete holders on 1 other machine". It has full quotas, and in the next build three of its peers used [the last resort of full peers](room-for-votes.md#full-peers-that-all-restart), which the checker reports.
That is the probable cause. The seed passes again only because the timing changed. Without the last resort it passes too, but `full_rings_that_restart_at_the_merge_shrink_and_converge` deadlocks, so the last resort stays. It [cannot lose a copy](confirmations-of-full-holders.md).
