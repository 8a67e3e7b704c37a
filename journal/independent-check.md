# Independent check of the promises

The promises were listed, the checker was reviewed, and real clients were recorded while machines failed, all without a part in
writing the peer. The two fixes below were then written as part of the check, so [a second check](final-check.md) followed.

## Promises and evidence

| Promise | Evidence from real processes |
|---|---|
| P1: fsynced on 4 machines | The machines of every acknowledgement; each named disk at its next inspection, which after a power loss precedes the restart |
| P1: survives 2 destroyed machines; authors keep their records | Final inspection of every surviving disk |
| A pending write is retried across restarts | Queried until saved |
| P2: convergence within 10 minutes, under churn | Disk inspections after the heal |
| P3: exact bytes; no `not_found` after 10 minutes | Every response compared with the regenerated record |
| P4: the 5-minute limit; a refused record leaves no trace | Probes on both sides of the limit, searched for on all disks |
| P5: under 16,000 B in agreement | One probe per peer after the load. Not probed under write load. |
| F2, F3: skewed clocks; unequal, shifting slices | Present throughout, and judged through P2 and P5 |
| Damaged records are fetched again | Flipped bytes, then P2 |
| A catch-up fetches every record saved before it began | Inspection at the state `complete`; reported, but not a violation |
| F1: no repeated fetch; F3: little data moved; 4 copies at each deletion; threat model | Not checked here |

## Gaps in the checker

| Gap | State |
|---|---|
| On real disks, sync repaired an acknowledgement without fsync before anything looked | Closed by the inspection before a restart. With `fdatasync` preloaded as a no-op, one power loss among 4 machines gave 61 violations. |
| A write saved after the heal is never due in a run that ends early | The reported convergence time includes such writes |
| A run in which every read is `unavailable` passed | Closed for reads after convergence |
| No write counts as savable until 2 minutes after a partition, or while its holders are `syncing` | Open: only 10% and 18% of the writes below were judged. The report also gives the plain fraction. |
| With skewed clocks, a peer that ignores network time passes P4 | Open |
| A record that ends only on its author's disk passes, and so does a run without round probes | Open; the report counts unconverged peers and probes |

## Checking many machines

A history of 1,000 machines has gigabytes of records and inventories. Checking on each machine fails because none knows which
of the others' writes were saved, and sampling would miss rare losses. Instead, every record derives from the seed and an index,
and an inventory is a few runs in the sorted list of all IDs. A machine's 500 s with 1,500 writes and 2,500 reads took 87 kB,
without loss, and the unchanged checker judges the expanded history per address range.

The check of 37,000 records takes seconds. A synthetic history of 32,768 peers and 180,000 records, built and checked in a debug
build, had not finished after 240 CPU-seconds. By reading, `count_machines` visits every peer for each write and each slice
boundary; it needs an index before a run of that size.

## Finding 1: congestion collapse

The first run, 16 one-core machines with 10 peers each at commit 4b5004e, saved almost nothing after 40 s. Peers logged a ring merge
every 25 s, so the first guess was a merge loop after the power loss of half the machines. The timeline refuted that: the decline
began before the first power loss. Three writes and five reads per second saturated a core. Responses then missed the fixed hedge
delays and timeouts, each hedge dialed another holder, and a handshake costs far more than a request. The simulator has no CPU
cost, so it could not show this.

Commit 1898475 estimates a queuing delay from the median of the last 9 membership responses. A token bucket for dials was
rejected without building it: dials to dead peers would empty it in a partition, whereas dead peers give no response time. Above
250 ms, a peer bounds its dials, extends hedge delays and membership timeouts, and leaves copies beyond the quorum to gossip.
The parts were measured only together, on the same machines, seed and faults:

| | Before | After |
|---|---|---|
| Writes of seconds 50 to 80 saved in time | 1 | 1,344 |
| Sent per peer in those seconds | 167 to 242 kB/s | 58 to 74 kB/s |
| Savable writes that were late | 1,276 of 1,880 (stopped at 450 s) | 155 of 6,723 |

## Finding 2: recovery does not finish on saturated machines

The repeated run still failed; [final-check.md](final-check.md) has its figures. A ring merge returns every holder
to `syncing`. Where none stays `complete`, each holder runs a round with every other, and repeated all of them in each attempt.
After two heals, some address had no `complete` holder for 250 s and for over 150 s, and peers still sent 111 kB/s with no client
load. By reading, an attempt with refused dials counts those holders as missing, and the next attempt started from nothing.
Recovery now keeps its successful rounds for 4 minutes. The second check measured it together with later changes.

The 11 expensive round probes fell in this period. They probably counted recovery rounds on the same connection; that is not confirmed.

The passing run on 3-core machines is an additional test, not a replacement for the failed one.

## Other findings

- If any recorded holder is offline, such a range stays `partial` for 2 minutes after a merge: 150 to 170 s from the heal on
  unsaturated machines. Misses there are `unavailable`; writes continue.
- Under saturation, 10 of 118 peers became `complete` while lacking recent records. By reading, the cross-check counted a holder with
  a late or refused dial as offline.
- One new peer with a clock 209 s slow became `complete` without 19 records. The 6 that were traced had timestamps 146 to 222 s
  ahead, beyond its own clock's limit, so its network time was probably still low. It converged later.
- By arithmetic, the background scrub at 100 kB/s needs 67 minutes for 400 MB, so unread damage can outlast P2's 10 minutes.
- A run on one host passed but reported 180 s as the longest convergence. The harness inspected a disk only when its record count
  changed, which the repair of a damaged record does not do. It now also watches the count of received records.
