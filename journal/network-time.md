# Network time

## Problem

A peer took the median of the machines to which it sent membership requests, mostly its 6 links. In a benchmark with 7 slow
clocks among 18, 3 of 48 runs refused a write that was at most 4 minutes ahead, although the median of all clocks was right.
In simulation, neighbors' medians differed by up to 8 minutes, which explains most seeds that converged in over 180 s.

## Options

| Option | Verdict |
|---|---|
| Ping every machine of the view | Not built. A join would cost 4 datagrams per neighbor, or a handshake where datagrams are blocked (arithmetic). |
| The median of the neighbors' network times | Not built. The feedback detaches it from the raw clocks, so a wrong time would persist. |
| Gossip a table of samples in heartbeats | Not built. A new machine would need several heartbeats to reach everybody, and the benchmark writes at once. |
| Each entry of the view relays its peer's clock | Chosen. It adds 8 bytes per entry and no datagram, and an exact view has every clock. |

Relaying alone has two faults. One peer can forge all clocks that it relays, and each hop adds its latency, whereas P4 is tested
to a second. So the own samples stay. Their median applies where the two agree within 5 s, and their quartiles bound the view's
median otherwise. A small unlucky sample would then bring the first bug back, so a peer pings 8 more machines while the bound is
in effect. Those pings and a new record after a clock step are the only added messages.

## Results

| Measure | Before | After |
|---|---|---|
| Real runs of `lumen-bench catch-up --case empty_disk --records 1000 --runs 1 --write-rate 5` with a refused write | 3 of 48 | 0 of 48 |
| Simulated seeds 300000 to 300099 that converge in over 180 s | 3, up to 226 s | 0, up to 121 s |

Other commits lie between the columns. Of 200 further seeds that all skew every clock, one took over 180 s: 326880, with 192 s.
There, 7 of 20 clocks are 4 minutes slow, a record dated +4:59 is saved, and then half of the peers stop. The timing fits
survivors whose median is 4 minutes slow: P4 would forbid them that record for 163 s, and gossip takes the rest. Medians
can also still differ between distant parts of a large ring. A holder's `future_timestamp` is retried, so that only delays a write.

## A clock that is corrected offline

A forward jump that no sample explains within 10 s counts as a suspend, which advances all samples. In a simulated run with dense
faults, a cut-off peer's clock went from an hour slow to right. Its network time was then an hour ahead of every clock, and it accepted
a record dated +3,045 s. Such a jump now advances network time only up to the own clock. The price: after a real suspend, a peer with
a slow clock is slow until its first sample, as after a start without a connection.

## A step with too few votes

After a suspend, the first sample explained the jump. If it came from a wrong clock, the jump counted as a step of the own clock, and a write with the true
time was refused. Writes now wait for 3 votes before they are judged by that explanation.

## A clock that is set during a suspend

Seeds 20005458 and 20008459 refused a record with the true time. The first reading of them, a neighbor's stepping clock, was wrong: in both,
the refusing peer's own clock was set while it slept. The vote could choose only between no suspend and one as long as the jump.

| Seed | Suspend | Own step | What the peer concluded |
|---|---|---|---|
| 20005458 | 1,200 s | -3,600 s | A backward jump, which it ignored. It also started no epoch. |
| 20008459 | 7,107 s | +86,400 s | No vote matched the jump, so it kept samples that were 7,107 s too low. |

| Option | Verdict |
|---|---|
| Shift the old samples by the median change of the machines sampled again | Not built. After a long suspend most responders have no old sample, so it is the median of the new ones with more state. |
| Read `CLOCK_BOOTTIME` | Not built. It misses a paused virtual machine, so the rule for jumps would have to stay. |
| Discard the samples at a jump in either direction, and wait for 4 new ones | Chosen. The vote is deleted, and a backward jump starts an epoch too. |

The price: a peer that stays offline for 10 s after a suspend now uses its own clock even if that was known to be fast, as after a start
without a connection. A step that cancels a suspend to within 20 s starts no epoch, and to within 1 s is not noticed.

## Convergence in over 180 s

Two of 300 simulated seeds with skewed clocks took 223 and 184 s. In each, one side of a partition had a median near the true time and saved a record dated
+4:59. The healed network's median was 196 or 164 s slow, so P4 forbade the record for 185 or 156 s (arithmetic on the histories). Repair took the other 38 and 28 s.

| Option | Verdict |
|---|---|
| A mean of the clocks near the median | Not built. It varies less, but a few wrong clocks would move it, and P4 is tested to a second. |
| Never step back, and adopt the later time at a merge | Not built. One wrong estimate would spread and stay. |
| Lost machines keep their vote | Chosen. Both sides keep the common median, and deaths no longer step it. Both seeds then converge in time. |

The own samples still expire after 15 minutes and then bound the median, which limits the drift of the kept clocks. A peer that restarts during the partition
has only its side's clocks. So the wait that P4 requires is rarer, not impossible: 2 of about 1,600 further seeds with skewed clocks took 191 and
243 s. In the latter, P4 alone required 209 s; the former was not traced.
