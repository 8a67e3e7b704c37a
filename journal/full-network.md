# Writes in a full network

## Problem

20 members with 10 MB each, and an author that writes 30 MB in records of 20 kB. Ten minutes later only 5, 9 and 13 members could save a write
(real processes). [The repair queue](repair-queue.md#the-full-network) had made that network quiet, but not writable.

A dump of every store showed no deadlock. Handoff had freed all that it could. Six adjacent peers were full because only they could reach the last 30% of
the ring: a slice starts at its peer's position, and with 20 random positions, one peer in five needs more than its quota to be the fourth holder of an address.
A full peer refuses writes in its whole slice, so a few of them close much of the ring. The 30 MB do not fit, although the quotas add up to 200 MB.

## Options

A throwaway model had 128 address cells, the rules for shrinking, and 60 random layouts. It predicted that the old code passes 73% of the runs, where passing
is 11 of 20 writes in the tenth minute. The real runs had passed 1 of 3.

| Rule | Burst saved, of 1,500 | Members that can write: mean, minimum | Runs that pass | Records that a peer lacks in its slice |
|---|--:|--:|--:|--:|
| None | 1,461 | 13.2, 4 | 73% | 13 |
| The burst leaves 25% of each quota, which sync may fill | 1,316 | 16.2, 7 | 93% | 3 |
| The same, and the burst needs 4 holders with room | 1,242 | 17.5, 9 | 95% | 2 |
| The same, and it needs all holders | 1,163 | 20, 20 | 100% | 0 |
| Burst and sync leave 12.5% | 1,411 | 14.3, 7 | 88% | |
| **Burst and sync leave 25%** | 1,316 | 20, 20 | 100% | 18 |

- Needing all holders lets one stuck peer block every large import in its range.
- With a cap of 16 MiB on a quota of gigabytes, gossip would fill a headroom that it may use at once. So only the last rule works at every size.
- Slices that can also drop their start, or deletions inside a slice, were not built. They would change the rule that protects the last 4 copies, and
  do not help where half of the ring has 5 peers.
- Closing only the addresses beyond a holder's maximum length gains little (arithmetic): the records that arrived early must stay on the 4 nearest machines.

The holder counts each author's bytes in memory, and needs nothing in the request. The author compares its own bytes with the advertised allowance, so it does not
retry a backlog against holders that would refuse it. A restart of the holder gives each author one more allowance.

## What failed

The first version advertised the allowance 64 kB early, and subtracted the headroom before taking 70% of the quota. With quotas of 1 MB, holders then stopped the burst
at 468 of 1,500 records while their slices were still within the maximum length, so none shrank and each record kept 12 copies (simulation). The maximum length, rounded
outward, must fill less than the room without the headroom.

## Results

Real processes, five runs of the unchanged script, started 25 s apart: 20, 19, 20, 19 and 20 members saved a write in the tenth minute. Five more on b41d68d gave 19, 19, 20, 20 and 20. In the first five, the author had 0 to 120 writes pending when it was killed.
After the second minute, all peers together received 0.4 to 1.2 MB a minute, with 20 writes of 20 kB in it.

The price is capacity below a quota of 64 MB: replicas get 66% of it instead of 91%. In these runs 4 to 5 copies of each record fit, and most members stay `partial`.
