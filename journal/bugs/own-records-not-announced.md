# A withdrawal of own records was not announced

**Found by** the tester of the read fixes, a model. One batch was submitted through each of its 4 holders, which then left. An export omitted 5,588 of 6,000 saved records with exit 0.

**Cause.** Each holder stored the records as its own, and only replicas were announced, although those copies were the write's quorum.

**Fix.** In a range that a peer has held, own records count as replicas until 3 other complete machines confirm them: for announcements, for the handoff and for other peers' checks.
`handoffs.state` keeps those ranges across a restart. Announcing all own records was rejected: each start of an author would contact the whole ring, and each shutdown would veto misses everywhere.

**Test.** `own_records_of_a_leaving_peer_stay_readable`.

**Cost** (arithmetic). A withdrawal offers the IDs of its own records to 4 holders, 20 B each.
