# Must a holder be complete to confirm a handoff?

P1 first said that a replica is deleted only after 4 *complete* holders have confirmed it. Full peers that all restart [cannot keep that](room-for-votes.md#full-peers-that-all-restart), and the checker reported their last resort.
The task was to remove that resort. With contiguous slices of at most 1,024 chunks no mechanism can, and durability does not need it.

## The first wording deadlocks

Let every store be without room, and lack a saved record in every range that it could advertise. A merge of two full rings gives that: their records interleave, and a slice has at most 1,024 chunks. Now restart all peers.
A range becomes `complete` only with every saved record, which needs room. Room comes only from a deletion, which needs complete holders. So nothing changes until an operator adds space.

| Option | Result |
|---|---|
| A reserve for catch-up | In the product, and it usually suffices. But the first withdrawal needs 4 holders to fetch what one gives up, and neither the missing bytes nor the gaps between peers have a bound. |
| `complete` between the missing records | Not built. It needs a chunk per missing record, and a withdrawal needs a contiguous range. |
| Promote after a quorum has been compared, instead of after 3 minutes | Not built. The holder would lack the same records. |
| Drop a replica without confirmations | Rejected. It can lose the last copy. |

## Durability needs no completeness

A handoff job of peer p deletes a record only if it has been outside p's slice since the job began, and if holders on 4 other machines have verified their copies since then, each inside its slice.

Take any time, and among the deletions of the record up to then the one whose job began last. One of its 4 holders could have deleted the confirmed copy only in a job throughout which the record was outside its slice.
That job would have begun after the confirmation, and so later than the last. So all 4 still have the record, unless their disks have failed.

No step uses a holder's other records, and `complete` speaks only of those. No answer depends on it either: a voter deletes nothing, and a new voter gets every record by the collect and the spread, whatever it advertises.
The same disks without a restart have always confirmed, as holders that were complete and then refused a record.

What completeness does give is a spare, whole source for the range. So it stays the rule wherever it can be had, and a holder confirms without it only after 3 minutes without room and without 4 complete others.

## The checks

The checker still inspects the disks for 4 fsynced copies after deletions. It now also counts a `partial` holder as a confirmer, but only one that has had the address for 3 minutes on a disk whose quota or capacity the test has lowered. The checker cannot see the room that is left, so the rule is still looser than the product's.
Of 40 simulated runs with full quotas, the earlier rule had rejected 4, for nothing else. Requiring 3 minutes online still rejected one, in which suspends did not restart the product's timer.
An [earlier exception](strict-checker.md) had accepted any store that had been full. The tests of merging full rings now count every record's copies every 5 s.
