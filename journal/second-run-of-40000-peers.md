# The second run of 40,000 peers

## The questions

[The first run](run-of-40000-peers.md) had a catch-up p99 of 9.9 s and 2,463 violations, on machines that were busy with overhead. One machine can show what a peer costs and whether an overload ends, but not these:

1. Does the catch-up's p99 fall to 2 s once the peers cost less, or does the ring's size add a tail of its own? On one machine every look-up ends in one hop, and most peers already know each other.
2. Does a partition still saturate the processors, and how soon after the heal are requests normal?
3. Do the rules of 0.4.0 hold at that size? Network IDs, quorums for hits and the new recovery have run among at most a few hundred peers.

Only the same 500 machines with 80 peers each, with the same load and faults, give figures that compare with the first run.
A rehearsal with 4,000 peers on 50 machines comes first. Its question is whether the build forms a ring, loads an archive and survives the faults with 80 peers per core in the home network, which one machine [cannot show](run-of-40000-peers.md#the-runs-before-it).
