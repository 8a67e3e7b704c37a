# Peers that joined together kept slices of up to 40% of the ring

**Found by** `founder_hands_over_its_votes_beyond_its_view`, after one more byte per ballot had changed its timing. Among 150 peers that joined within 2 s, a peer 41 positions away stayed a voter. Seeds 2 to 5 passed.

**Cause.** A joining peer takes each longer required length at once, so it keeps that of its sparsest view. Only a slice of over 3 times its required length shrank, and the others would have waited for a day. My first guess, a stale history, was wrong: the voter did hold the address.

**Fix.** In the first 2 minutes of a join, the factor is 2, if under an eighth of the ring is required.
Without that limit, two other tests failed, each on its one seed. Among 60 peers, an address had fewer than 10 holders 700 s after the loss of 40; among 30, a batch stayed pending under 400 ms of jitter, 30 s after the last resize.
I traced neither. The limit only keeps those rings as they were, so both may be faults that longer slices or other timing hide.

**Test.** That one, unchanged, and `slice_follows_the_peers_that_join_with_it`.

**Cost.** A few more early handoffs in a network that grows in a burst. They were not measured.
