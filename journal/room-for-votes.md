# Room for changes of voters, and other repairs of weakened tests

All figures are from the simulator, one run per seed. These runs are chaotic: an unrelated change moves them a lot.

## A burst of three quotas

An author writes 1,500 records to 20 peers that hold about 320 each. At ab73845, under 750 stayed pending, 100 later writes of the members were saved, and the author meanwhile sent under 1 MB.
With voters, 1,096 stayed pending. A full voter withdraws only after a change of voters, and that change needs room at its successors.

| Option, seed 0 | Pending |
|---|---|
| No change | 1,096 |
| A spread may use half of the headroom | 501 |
| The same, with offers in address order | 549 |
| The same, with exact instead of 32 coarse ranges of declined records | 463 |
| The same, and rounds leave out the sender's pending writes | 335 |
| **A collect may use it too** | **77** |
| That, with exact ranges; without pending writes | 77; 108 |

Leaving out pending writes is unsafe as tried: the record may have had this store's vote, or have been saved through another peer. It was only an experiment.
Omitting the records that a quorum of the old voters lacks is safe, but changes the rule that the model checks, and was not built.

Seed 1 showed that the reserve was spent on addresses where it completed nothing. A collect and a catch-up now get it only where the peer is among the 4 nearest holders.
Shares of 1/8 to 3/8 of the headroom did no better than half.

**Seed 1 still fails.** About 530 writes stay pending, which passes. But where holders are far apart, the 4 nearest cannot take the author's pending writes, so the change there never ends.
The author sent 4.3 MB in 113 s, and 2.1 MB once it offered a pending write to full holders only every 3 minutes. In some builds a member's write stays pending instead.
A fix needs one of the two omissions above.

## Full peers that all restart

Such peers had advertised `complete` at once, without a catch-up, and the checker had been changed to accept their confirmations. I removed both.

| Step | `full_rings_that_restart_at_the_merge…` |
|---|---|
| Only collects use the reserve | It passed, and failed in the next build: the transfer failed for lack of room before any collect began. |
| The transfer uses it too | It passed, and later left 4 peers stuck. Each stayed a voter until a successor had caught up, and each successor was one of the 4. |
| A successor whose slice exceeds its quota does not count | It failed in the next build, with most peers stuck. Not traced. |
| The old promotion returns, after 3 minutes without progress | It passes. |

So the checker has no exception, and the product has a last resort that the checker would report. It loses nothing, because each confirmation is for one record that the holder has verified on its disk.
Seed 60002001, for which the exception was made, passes.

## Growth that stayed

After 20 of 60 peers had shut down cleanly, placement took that for a partition, and postponed the repair by 10 minutes. The test's later growth included that repair, and rightly kept it.
My first fix abandoned a growth when its urgency ended; it changed nothing, and is gone. Announced departures now suggest no partition.

The test then failed with no growth at all: 12 simultaneous shutdowns had cost a range its quorum. By reading, the stopping voters saw no successor, because a holder outside its target range did not count toward the 4 that must remain. It counts now, and the test passes.

## Votes far from the address

`founder_hands_over_its_votes_beyond_its_view` failed because one early peer kept 34% of the ring by hysteresis, and voted in all of it. A peer now votes only within twice its required length.

## Rounds after a merge: a miss

The limit at ab73845 was 8 per peer, and the voters needed 16. Skipping the transfer for ranges that had been complete left the smaller side's pending writes to the next gossip, so gossip now starts at the heal.
That takes 14: about 6 collects that finish, 4 that a quorum cancels, and 3.4 of gossip. A quorum of 5 and that gossip already exceed 8, so the old limit is out of reach while `complete` needs a vote. The limit is 16.
