# 1,000 peers with full stores

The first runs on separate machines in which a peer held a million records. [archive-loader.md](archive-loader.md) has the method, and [the manual](../docs/scale.md)
the command and the targets. Figures are from real processes on one-core AMD EPYC virtual machines in an emulated home network, one run each, unless they say arithmetic.
The checker wrote none of the peer's mechanisms on main.

## Two collapses that empty stores had hidden

Loading ends with a restart of all peers, whose stores are then equal. It should cost almost nothing.

| | 20 machines, 1.45 million records per peer, 08f929f | 100 machines, 0.97 million, 89e59ae |
|---|---|---|
| Restart | Half of the machines were 2 to 41 s late | Together |
| Result | After 390 s, 0 of 189 peers were `complete` | After 115 s, none of 240 sampled peers was past `syncing`, and writes stayed pending |
| Slices | Grew from 24 to 35 copies per address | Unchanged |
| CPU | 47% in the compute pool, splitting regions | 75% in the compute pool, mostly `LtHash::from_id` |
| Rounds of a peer | About 270, half of them failed, with 10 to 29 MB of discovery | About 150 |
| Cause | A restart grew the slice on a partial view. Checks then enumerated what a growing holder lacked, timed out, and began again. | After a long outage a peer checks all 95 neighbors. One that held nothing of the range still compared it, so the peer enumerated its million records 65 times. |
| Fix | af629f6, 8b77661 | f34c7b4 |

The second cause was probably present in the first run too. With 80 peers and 22,000 records each on one host, the first showed only as 230,538 needless fetches; with both fixes, none.

**The run below is not of a commit on main.** f34c7b4 came too late to be copied to the machines, so it used f694174 with a nine-line patch to the same effect, which was never landed.
The fix on main has therefore not run at this size. With the patch, the median peer was `complete` after 23 s and the last after 90 s, and no record was fetched.

## A return after a week

300 returns, one per second: 1.35 s at best, 2.08 s at p50, 3.59 s at p99, and 4.52 s at most. The means of the peers' own `caught up` lines, in ms:

| | Opening | Joining | Dialing | Discovery | Transfer | Verification | Fsync | Checks | Total |
|---|---|---|---|---|---|---|---|---|---|
| Under churn | 254 | 80 | 14 | 327 | 128 | 232 | 233 | 749 | 2,023 |
| After the heal | 349 | 52 | 14 | 386 | 167 | 304 | 296 | 883 | 2,459 |
| 290 at once | 3,096 | 35 | 82 | 5,959 | 5,366 | 5,885 | 3,105 | 8,857 | 32,431 |

- Week-old contacts cost little: joining overlaps the opening of the store.
- **The checks are the largest part**, at 9 round trips for about 47 rounds in all, and take as long for a peer that lacks 200 records. The first guess was a limit of 10 concurrent
  checks. It was wrong: the limit is 64. The load controller's permits and small differences from live writes are the remaining candidates.
- On one core, verification and fsync include the wait for that core. The reference conditions give a peer 4.
- One of 55 returns during the loss of 5 machines took 14 s. That matches the wait for membership to remove 3 dead holders; it was not traced.
- The 8 returns over 4 s after the heal all began in its first 10 s.

## 290 peers return at once

They took 14 to 62 s, where the cores need about 4 s by arithmetic. They had left together 30 s earlier, which is the grace period for addresses with fewer than 10 holders.
So 101 of the peers that had stayed began to grow just as the others returned, and fetched 13.3 million records, against 2.9 million for the returning peers. Every core was
saturated for a minute. A longer absence would have let that growth finish first, so this schedule is the worst case. Unfetched growth is now dropped when the holders return, which only simulation has measured.

## Overload

The network saved about 2,900 of the 30,000 writes/s, or 31 per machine, and refused most others. In the four periods of 10 s afterward it saved 41, 44, 79 and 99.4% of the normal load, and then all.
The write p99 was under 1 s from 30 s on. All pending writes were saved later.

## A partition into halves for 10 minutes

With 17 copies, neither half keeps 6 holders everywhere, so the condition of the target cannot be met by this split, and no other was run.

| Period | Records fetched | Record bytes | Discovery bytes |
|---|---|---|---|
| First 260 s | 52.5 million | 7.2 GB | 44 MB |
| Next 300 s, mostly new peers | 3.0 million | 0.4 GB | 4 MB |
| Last 40 s, when the peers that return after the heal leave | 6.9 million | 1.0 GB | 4 MB |
| 130 s after the heal | 10.7 million, 1.2 million of them for returning peers | 1.4 GB | 960 MB |

99.98% of its writes were saved in time, and 401 of 47,686 reads of saved records were `unavailable`. By arithmetic, the two sides had missed 1.4 million copies, or 0.18 GB.
**Finding them cost about 1 MB per peer**, ten times the allowance and five times the records. [The probable cause](rehearsal.md#discovery-after-a-heal) is the handoff of the growth. Two minutes after the last return, an idle peer still sent 2.7 kB/s.

## A storm of joins

At f34c7b4, 1,000 empty peers started within about 5 s through one ticket. Half were `complete` 35 s after the founder's start, and all after 48 s. No write of the following load was late.

## A mistake in the schedule

Two returns fell on machines that had just died, and started a peer that was killed again at once. They are left out above, and the schedule now omits such returns.
