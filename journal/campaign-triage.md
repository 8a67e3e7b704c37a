# Triage of the campaign's failures

All figures are from simulation. A seed replays only on the commit that found it.

## Problem

At `2330413`, 13 of 10,000 seeds failed, and three looked like wrong answers that nobody had traced. The checker had also become more lenient in
[nine ways](checker-for-absence.md), and nine rules of placement and repair were caught only by directed tests.

## Method

For a miss, three views of the history were enough: who gained and lost the record, each peer's state at that address over time, and the
partitions and restored images. A peer's log was rarely needed. Campaigns of one staged fault (`--fault outage-with-old-images`, then
`network-rollback`) failed about 1 seed in 100, against 1 in 1,000 of the default draw, so most of the search used those.

## Faults of the product

| Seed | Cause | Fix |
|---|---|---|
| 20006653 | A founder's first image restarted the network. The record's author was online, but audited only saves of the last 24 hours, and had been off for two days. A holder with claims only in other ranges completed from the image. | The latest 4,096 saves are audited at any age. A founding is evidence for the whole ring. |
| 20008605 | In a new partition each side still lists the other as complete, so all 19 holders of an address withdrew. Each then deleted replicas elsewhere, which ended its claims everywhere. No last holder had records. | A deletion ends a claim only in the chunks of the holders that confirmed it. |
| 30240005 | The reader's own disk was slow, and counted as one of the 2 silent machines that a proof may omit. It had the only online copy. | The own store must answer. |
| 32230080 | Packet loss hid the veto of the only `partial` holder, which alone knew that the complete ones were a fork. | A `partial` holder must answer. |
| 32230057 | A founder's first image started with a clock a day slow, so its founding gap ended before the true one and looked continued. | A founding claim is not resumed before its stored time. |
| 32240050, 33230109 | After `lumen recover`, the sources reported that they lagged, and the others never asked again. | Lagging sources are checked again. |
| 32230050 | Clock steps started an epoch every few seconds, and a write attempt outlived them. | An attempt ends with its epoch. |
| 33250129 and others | The new load controller took jitter or slow replicas for an overload, and refused a batch of 16 at an idle author. | An author with little demand is always admitted 50 records. |

Options for the audit's period, compared on paper:

| Option | Verdict |
|---|---|
| No limit | An author with a year of saves would reach its last day 365 times later. |
| 24 hours before the latest save | The first write after the return ends the period. That write came after 3 s in the seed. |
| 24 hours before the checkpoint | The checkpoint advances after the first audit, so a later merge would miss the saves. |
| A day, or the latest 4,096 saves | Chosen. It needs no stored state, and covers a small author entirely. |

For the deletion, the span of the deleted records was the obvious range. It would split a claim at every job, and only 16 withdrawn claims are kept.

## Errors of the checker

Two of the three original seeds were right answers, and so were most later failures. Each change below makes the checker accept more, and has a test of both verdicts.

| Seeds | The checker assumed | Now |
|---|---|---|
| 20005633, 30240067, 30250041, 30250135, 32250062 | Without an injected partition, every online peer is reachable. These were two rings without an address of each other, or with one in the other direction only. | The scenario samples which peers each ring has no address of. This replaces the blanket 2 minutes after any new ticket. |
| 30260004 | A peer that has been online for a minute has sampled other clocks. It had no address. | The same samples |
| 20004851, 33260106 | A record had spread to the reader's side before a partition. That whole side had since been off, and the reader was new. | Such a side is judged by its outage. |
| 30260048, 30230025, 30250012 | For 2 minutes after a heal, the sides are still separate. That invented lost machines and a missing lineage after the merge. | If no copy is beyond the partition, the answer may fit either state. |
| 30240049 | A holder that had 10 minutes must still have the record. It had handed it off. | It does not count. |
| 31240025, 32250055 | A store that has withdrawn knows nothing. It had the newest holder set, and those holders had returned. | The lineage keeps the holders of a withdrawal. |
| 33240062 | Near a partition, a restarted copy is reachable at once. It had run for 5 ms. | After 3 s |
| 34230014 | A round that moves no record is between peers that agree. One was catching up, and got the difference elsewhere during the dial. | A round is not judged if the peers differed by over 48 records at its start. |

Wrong guesses:

- Undirected groups explained 20005633, and missed three seeds in which only the running ring had an address of the returning one.
- The first exemption for a missing address let an isolated peer confirm any absence, which an independent reading found and no seed did. It now needs an old
  image in the run, and a merge is not assumed with a ring that has a copy.
- Ignoring every healed partition without a copy beyond it failed an old test of the checker: the record's spread before the partition is still evidence.
- The first directed test for 20008605 "reproduced" it by waiting for peers that had left successfully. The real one fails on 1 of 12 seeds without the fix.

## The nine lenient changes

| Change | Verdict |
|---|---|
| A miss can be exempt without a partition | Kept: P3 says unreachable, not partitioned. |
| No 2 minutes for a group that returns into a partition | Kept: it needs its last holders instead. |
| A handed-off replica is no copy | Tightened: a record must survive unless over 2 machines that ever had it failed. |
| A late write with addresses of under 4 machines | Tightened: a live neighbor behind NAT counts, and so does an address that the others should have stored. |
| Returned machines count as remaining | Kept: they are neighbors. |
| An old image or `recover` lifts the rule that a record had spread | Tightened: any reachable holder that had 10 minutes before the partition, and kept its disk, is evidence. |
| No verdict without a public peer | Tightened: neighbors are always sources, and a write needs no 15 s of registration. 66% of saved writes are judged again, against 36%. |
| Only neighbors for 2 minutes after a ticket | Replaced by the samples above. |
| No round with an impaired disk that lacks a record | Kept: P5 is about peers that agree. |

The 100 writes of the founding are easy, and raise the number of late writes that 99% allows, as at `f7c349f`. A campaign therefore prints every seed with one.
A store that returns outdated still counts as returned, and a loss is still evident only from half of all machines on.

## Rules that the campaign now reaches

| Disabled rule | New fault | First failing seed |
|---|---|---|
| No growth during a deletion; no deletion after growth | `canceled-departure`, with a new predicate: no peer deletes a record of its slice | 0; 0 |
| The own machine does not confirm | `shared-machine-departure` | 1 |
| A `partial` holder does not confirm | `partitioned-departure` at first, but only through the fault of 20008605. Now `staggered-outage`, with a new predicate: a deletion needs a complete holder. | 9 |
| A withdrawal needs other holders | `range-shrink` caught it only through the same fault. A new predicate: the complete holders of an address do not all withdraw. | 26 |
| Recheck | `replica-loss` | 0 |
| Audit after a reconnection | `network-rollback` | 7 |
| A faster audit once a sample is missing | None in 124 seeds, also with mostly intact saves. A job that repairs is not paced, so the rule was deleted. | |

A predicate of 4 complete holders per deletion gave a false alarm: a holder that completes from lagging sources reports `partial` throughout.

`docs/simulation.md` lists the four rules that remain with directed tests. Without the upload before a withdrawal, 300 seeds of `long-partition` pass.

## Not fixed

- An author's copy outside its slice is reachable before its audit has delivered it, which starts 10 to 30 s after a reconnection (seeds 33250021 and
  35890802, both `network-rollback`). P3 has no exception for that, and the checker still fails it. Announcing every unaudited range would make misses `unavailable`
  after each restart under plain churn.
- A complete holder forgets that it has met an uncontinued claim, so `not_found` returns when that claim's holder departs (seed 33260046).

## The last campaigns

Each campaign used new seeds, and the checker was not relaxed between them. The last two had the early audit of `4cf9f6b`, which was reverted afterward. The target of 10,000 passing seeds was missed.

| Commit | Seeds | Passed | Longest convergence |
|---|---|---|---|
| `92547f7` | `40000000..40006000` | 5,996 | 198 s among the passing seeds |
| `a837aa9` | `50000000..50010000` | 9,995 | 198 s after a heal |
| `f717411` | `51000000..51010000` | 9,992 | 194 s after a heal |

The diagnoses come from histories and logs. None led to a change of the peer.

### Open faults of the product

| Seeds | Diagnosis |
|---|---|
| 40003772, 51007115; by their faults also 50005244 | A batch stays `pending` for over 30 s. Its streams to holders behind slow links time out. By reading, a coordinator that accepts a large body gets 6 s, so an attempt tries two, and the next attempt does not remember them. |
| 51006342; `--fault clock-skew 21004182` at `cc04a8a` | Holders leave seconds before all machines are suspended. The range then stays `partial`, and misses `unavailable`. Which holder is awaited was not traced. |
| 51002619; by its faults also 50001282 | With skewed clocks, `PendingHandoff` and `Merge` still veto misses 194 s after the heal. |
| 50009983 | A new range became `complete` without a record of 28 s, which arrived 24 s later. Address changes and 13% loss had removed 3 of its 5 copies from the view, and the checks of the other 2 timed out. That is outside the assumption that 3 replicas are listed holders. |
| 50004506 | After an outage with new addresses, 4 peers on 2 machines formed a ring that had no address of the others, completed, and answered `not_found`. A copy was online in another ring, without a route. The checker exempts that only after an old image. Whether their claims held evidence was not traced, so it may be a wrong answer. |
| 51000698 | 3 of 8 peers are killed as a batch starts, and 16 of its records stay `pending` for 30 s with 4 healthy holders. The author logs no failed request. Not traced. |
| 40004569, 51003176 | Requests fail under clock steps, or full disks and slow links. Not traced. |

### Probable errors of the checker

| Seeds | Diagnosis |
|---|---|
| 40005686; probably 50009732 and 51000605 | All complete holders stopped, `partial` ones saved a record and stopped, and only the former returned. The miss is exempt, until any partition begins: the checker then assumes that an old record had spread. |
| 40002642, 51005034 | The same assumption, after flipped bits had destroyed every reachable copy. |
| `--kinds 27 218094` at `cc04a8a` | Inside the exception: every member of the cut-off ring had joined during the partition, the reader joined that ring after the heal, and the rings met 7 s after the read. The present checker passes the history. |
| 51008679 | The last complete holder withdraws, but it is a founder's empty first image with no neighbor, on `leave`. |

One change of the checker was tried and dropped: no spread is assumed if no peer that ran between the save and a stop of the whole network has returned.
It passed 40005686, but left 3 violations in 50009732 and the one in 51000605. Those two therefore remain possible wrong answers.

### Convergence in over 180 s

Two more, 51002619 and 51005419 (181 s), also have skewed clocks and were not analyzed. Each of these four has skewed clocks, and a record dated up to +4:59. P4 forbids it until network time has caught up (arithmetic on the histories):

| Seed | Median clock of the online machines | P4 allows the last record after | Converged |
|---|---|---|---|
| 40001148 | -240 to -146 s | 53 to 147 s | 182 s |
| 40002115 | +20 s, but 5 of 11 are at -240 s | 186 s at a peer whose median is -240 s | 198 s |
| 40005325 | -178 to +63 s | Up to 169 s | 187 s |
| 50001282 | -200 to -172 s | 143 to 171 s | 198 s |

So the timing fits P4 itself, followed by 12 to 35 s of repair. The peers' own estimates were not logged.
