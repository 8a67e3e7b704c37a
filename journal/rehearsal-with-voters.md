# 4,000 peers with voter quorums

## The question

Voter quorums had run on at most a few hundred real peers, all on one machine. One machine cannot give 4,000 peers a core per 40 of them and also build and test.
Do joins, a restart of all peers, the loss of 5% of the machines, a partition and returns after a week work among 4,000 peers, and where does their time go?
100 one-core machines are the smallest network that [is representative](rehearsal.md#twenty-machines-are-not-a-small-copy-of-the-network).
