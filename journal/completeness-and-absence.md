# Rings and ranges without a history

## Problem

Two of the seeds `230000..240000` failed at `1385bc6`. In both, peers that had never reached the holders of a range acted as if they had.
All figures here are from simulation, unless marked as arithmetic.

## A second ring of peers that never joined

Seed 232221 failed CatchUp. The first guess was the cross-check, but the traced passes had skipped at most 2 holders. The replicas were in
no view of the main ring. Half of the peers had stopped 1.6 s into a join, which left all 4 contacts of its ticket offline. That peer
invited others, they answered each other's look-ups, and the rule for a restart of the whole network let them claim the whole ring.
At 4 machines they saved writes.

| Option | Result |
|---|---|
| Such peers never claim the whole ring (c0be4d6) | The seed's trace is unchanged up to the claim, and it passes. But 1 of about 700 runs with dense faults lost every member, and its 19 new peers then waited forever, as did those of seeds 1277007, 1471029 and 1583052. |
| They claim it after 5 minutes (ff5782c) | It covers contacts that restart. Seeds 300140, 3003468 and 3005898 then formed the second ring after that time. |
| They claim it only after a restart with `--new-network` | Kept; see below. |
| A ticket lists 8 contacts instead of 4 (81cbff3) | Kept. If half of the peers stop, 1 ticket in 256 has no contact left, instead of 1 in 16 (arithmetic). Tickets are almost twice as long. |

Seeds 3003468 and 3005898 failed Integrity at `b5cbced`. In the first, one machine was cut off for 70 minutes and issued tickets to new peers on
the other side, where its contacts had been destroyed. Those peers formed rings after the 5 minutes and saved writes. The members on the same side
never heard of them, and confirmed the absence of a record saved 1,062 s earlier. No rule for reads can prevent that.

A new peer cannot tell unreachable members from lost ones, so every timeout allows the wrong answer. Now the operator decides. With the timeout
removed, the trace of 3003468 is unchanged up to the first such claim, at 1,297 s, and both seeds pass. The checker is unchanged.

The price: a network that has lost every member needs one restart with `--new-network`. The scenario now performs it if no online peer has
ever had a slice. Without that step, seed 1277007 fails Convergence, also with a timeout of 1 hour, and so do 28 of 132 seeds that
combine empty disks with a partition of 70 minutes.

The claim had hidden another fault. In seed 878109, two new peers behind one firewall answered each other, and so never dialed their
online contacts. After 5 minutes, such a peer now dials them all. The seed converges in 319 s.

Of those 132 seeds, which all passed at `b5cbced`, 787713 still failed Convergence at `e5348a8`. A new peer had no contact left and had changed its
address. The peer that knew the new address then got a ticket with the old one, which replaced it. Now a peer keeps both. The trace is
unchanged until 6 s after that ticket, when the new peer joins, and the seed converges in 21 s.

## A ring that only offline peers knew

Seeds 1051010 and 1301004 failed Integrity at `1f11d07`. A group went offline, new peers joined, the group returned behind a partition, and
all 5 founders stopped. Neither ring had an address of the other, so they stayed apart after the heal, for 1,156 s and 454 s, and reads of
the other ring's records were `not_found`. A stricter rule for absence cannot help the new peers, which never saw the group.

A new peer of a small ring now copies the lost neighbors of its ticket contacts. With that change on `1f11d07`, the same founders stop at the
same times, and both seeds pass. A group that also changes all its addresses still needs a new ticket, and the checker would report such a run.

Seed 1365000 was an error of the checker. A peer without a ring joined the other side's ring 0.3 s after a heal, while that ring was finding
one of the record's replicas. Its members had 3 s to learn of that, but the peer that read through them had none. It now has the same 3 s.

## `not_found` after 24 hours

In seed 232350, 6 of 20 peers were cut off for 25 hours and grew over ranges that none of them had held. After 24 hours as `partial`,
those became `complete`, and 12 s later a read of an old record was `not_found`.

| Option | Verdict |
|---|---|
| A longer timeout | Not built. It only postpones the wrong answer. |
| No timeout | Not built. After a real loss, nobody could ever hand off that range. |
| The peer that reaches the timeout vetoes absence | Not built. The other holders catch up from the first one, so the veto would depend on one peer. |
| The range gets no holder set, and catch-up inherits that (6429287) | Chosen. It adds 1 byte to a round and changes no disk format. The seed then has 2 more `unavailable` reads, and 2 fewer `not_found`. |

The price: if every store of a range is lost for good, misses there stay `unavailable` and listings name it as uncovered. Both are true.

One store with the history still suffices after 24 hours, unless it is [outdated](outdated-stores.md). Requiring a majority forever was not built: a network of two peers that loses
one during a restart would never confirm an absence again.

## The last holder that suspects a partition

In seed 1894011, disk losses replaced all peers but one on one side of a partition. That peer held the whole ring and suspected the
partition, which kept misses `unavailable`. When enough new peers had joined, it shrank its slice, and they confirmed the absence of the other side's records.

Now a peer that suspects a partition shrinks only to its reach. A merge lifts this at once, because the suspicion can outlast a heal, and an
oversized slice would fetch the other ring's records. On `1f11d07` the seed's trace is unchanged up to the resize, and its wrong
`not_found` results fall from 8, of which the checker had excused 7, to 0.

Passing the suspicion on to new peers was not built: it needs a wire change. So P3's exception still applies if every such holder leaves or lacks the quota.

## The same rules for recovery

A range becomes `complete` by catch-up or by recovery. Comparing the two showed that recovery lacked two conditions that catch-up
has. No seed had failed on them. Each got a directed test, which failed before 81b2625.

| Missing condition | Test |
|---|---|
| A round does not count if a slow clock has excluded past timestamps. | `rounds_that_a_slow_clock_limits_complete_no_recovery` |
| At most 2 online holders are left out. A quorum counts only complete holders, but `partial` ones save writes too. | `sole_recorded_holder_waits_for_three_partial_holders` |

Seeds 1245005 and 1555026 later failed at `1f11d07` for lack of the second condition. A peer with a full disk had the whole quorum, but no
successful round with 7 and 10 of the holders. With only that condition added to `1f11d07`, both pass.

A store restored from an old image also counted toward a majority; see [outdated-stores.md](outdated-stores.md).

## A range that is added during a pass

The cross-check leaves out the records that arrived after its pass began. In seed 1983188 at `1f11d07`, a pass began at 617.298 s, a record
was saved at 617.483 s, and its range joined the slice and the running pass at 617.548 s. All 38 checks agreed without the record.

Now a pass that gained a range leaves out only the arrivals after its transfer. With that change on `1f11d07`, the same cross-check finds
the record and takes 133 ms longer. Passes that gain no range are unchanged.

That fix compared the ranges at the start and the end of the pass, so it missed a range that left and rejoined in between. A directed
test, in which a departure times out during the first catch-up, ended `complete` without a saved record in 10 of 14 seeds. Since 02ffc18, the pass
asks the chunk table whether any of its addresses was added or reset, which also covers a resume and disk damage.

## A restarted peer without a surviving contact

In seed 1958075 at `1f11d07`, a peer restarted after 799 s, when every peer that it had known was offline or replaced. New peers joined
with its tickets, and 3 holders of that second ring saved records that three catch-ups in the first ring then lacked. The rings merged
276 s after the restart, when another old peer returned. `complete` assumes replicas in the peer's own ring, but outside partitions
the checker does not. Neither was changed, so such a run still fails.
