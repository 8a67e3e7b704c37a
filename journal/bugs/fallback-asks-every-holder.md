# Every late quorum caused a request to every holder

**Found by** the limits tester, a model.

**Symptom.** In a partition, the voting service sent 15 of a peer's 40 packets per second, and 3 to 4 in a collapse.

**Cause.** After 1 s without a quorum, each read, poll, catch-up and change of voters asked all holders for a newer history: 24 for one address, and 48 for a slice.
Half of them were beyond the partition and cost all retransmissions. In a simulated partition of 100 peers, this fallback sent 6,300 of the 11,000 voting requests of the first 30 s.

**Fix.** While requests to the voters are running, the fallback wants only 2 answers per address, from complete holders first. Complete voters that have answered count. A silent holder is replaced after 1 s.
All other holders are asked before the operation gives up, so it fails in no case in which it found a quorum before, except for its timeout. These requests wait for the retry budget, and so does a failed change of voters that is not urgent.
A range with only the founder's history still asks all holders at once, because its vote needs all answers. No quorum rule changed.

**Gain.** Simulated, in the first 30 s of a partition at the design's load: from 7.9 to 4.7 voting packets per peer and second, and from 33 to 30 in all. It was 4.1 once the voters' answers counted and retransmissions drew on the budget too.
Most of the rest are the authors' polls.

**A wrong first version** also asked the dead voters again at the end, and waited another 10 s for them. `dead_neighbors_delay_no_record_and_delay_complete_only_as_a_majority` found that.

**Tests.** `partition_causes_few_voting_packets`.

**Cost.** An operation without a quorum gives up up to 4 s later if a holder other than a voter is silent. If only an incomplete holder knows the newer history, it is found after the voters' timeout instead of after 1 s.
