# Records that were briefly in the future hung a catch-up

**Found by** the catch-up tester, a model. 15,000 saved records exceeded a returning peer's timestamp limit for 15 s. Its slice split into 30,001 chunks, neighbors refused its peer record, and it saturated its workers for minutes. With 40,000 records, the voter histories of all peers split too.

**Cause.** A voter withholds its vote at each address whose record the initiator cannot store yet. The chunk table and the install of a proposal then took over every fragment that had a quorum. The install had a guard, but only for gaps of one address.
`Tally::list_undecided_parts` also compared every undecided range with every vote.

**Fix.** `limit_fragmentation` bounds what a result may leave unfinished: 32 ranges in a slice, and 16 with proposals in a ledger. It applies the longest finished ranges first, and always those that split nothing. A few future records thus still delay only their addresses. The tally keeps the boundaries of its votes in order.

| Real processes, one run each | Result |
|---|---|
| Before | Not complete after 61 s and 116 CPU seconds; 30,001 chunks |
| With the bound on chunks | Not complete after 61 s; 63 chunks. 99% of the samples were in the tally, which the tester's profile had not shown. |
| With the ordered boundaries too | Complete after 22 s and 11 CPU seconds, and in another run 20 s and 15; with 40,000 records, 14 s and 5 |

**Rejected.** Promoting only whole chunks would let one future record, or one small range without a quorum, keep a sixteenth of the slice `partial`. A limit of 4 ranges for proposals left more writes pending in a simulated full network.

**Tests.** `many_records_beyond_the_timestamp_limit_leave_few_chunks` (601 chunks before), `many_records_beyond_the_timestamp_limit_leave_few_voter_histories` (512 histories before), and `test_peer_catches_up_on_records_that_are_briefly_in_the_future` on real processes.

**Cost.** Beyond the limits, some ranges with a quorum wait for the next attempt. The remaining CPU time is the tally's: it counts up to 32,768 parts again after each ballot, and asks each voter 4 times.
