# A destroyed sector at half of the voters needed `lumen recover`

**Found by** a tester of disk faults, a model. [A first fix](../lineage-origins.md#one-flipped-byte-at-half-of-the-voters) covered only one changed byte.

**Symptom.** Half of the voters were killed, and found a damaged or unreadable part of the log after their snapshots. The range had no quorum, although intact copies were online.

**Cause.** Only the lost frames had the IDs. A voter that cannot name its loss may have lost any record, so it gives up all votes, and it gets new ones only from a quorum.

**Fix.** Each commit appends the offsets and IDs of its records to `tail.ids`, and a snapshot removes the entries that it covers. Replay looks a gap up there. The voter then lacks a vote only at those addresses, until the records return.
An entry is written after its commit is durable, and a start durably removes those beyond the end of the log. So an entry can be missing, but not false unless [an earlier release has written the log](stale-tail-ids.md), and the file needs no fsync per commit.

| Option | Why not |
|---|---|
| Trust the ID in a damaged frame | That field can be what has changed, and a zeroed sector has none. |
| A checksum of the IDs in `log.end` | It identifies one lost record, and a sector has up to 30. |
| The IDs in the next commit | They often share the sector, and the log format changes. |
| Restore the votes once all voters have compared their stores | If all had lost one record, that would deny it without an operator's decision. |

**Cost** (arithmetic). One unsynced write per commit, of 20 B and 20 B per record. The file takes at most a quarter of a log file, and the log format is unchanged.

**What remains.** The whole ring is still reported for a truncated or missing file, for over 1,024 records, and for commits without an entry: the last ones before a power loss, or those after the file has reached its limit.

**Tests.** `store/tail_ids.rs` and `voters/damaged_tails.rs`.
