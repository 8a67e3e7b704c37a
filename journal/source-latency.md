# Write latency at the sources of a catch-up

A source's p99 write latency may at most double. Earlier figures were the slowest of a dozen writes. With `--write-rate 50`, a cell below has
800 to 2,500. All are p99 in ms, from real processes on emulated home links, two `peak_week` runs each.

## The queue

Sync streams already have the lowest priority, but only within their connection. The queue is in the uplink: several BBR connections
fill its 80 ms, so a write's packets wait there or are dropped.

Since f2acdb7 a connection's window also follows its queuing delay, with a target of 20 ms.

| Version | No catch-up | Undisturbed | Source dies | Slow source | 4 of 12 return | Catch-up time of the last, s |
|---|---|---|---|---|---|---|
| Writes through a coordinator (3b1b30a); loaded | 203 | 352 | 610 | 563 | 1,011 | 22.9, 25.1 |
| The same with the delay limit; loaded | 193 | 228 | 555 | 474 | 387 | 28.8, 29.6 |
| Direct writes without the limit; quiet | 125 | 111 | 183 | 129 | 1,109 | 19.0, 19.9 |
| Direct writes, target 35 ms; quiet | 122 | 105 | 109 | 151 | 212 | 19.3, 22.7 |
| Direct writes, target 20 ms (cf8144b); quiet | 116 | 108 | 119 | 153 | 185 | 19.3, 23.2 |

The limit alone fixes the mass return. It did little for a dead or slow source, which can be the write's coordinator; direct writes
(direct-writes.md) fix those. The limit also cuts the wire ratio from 0.442 to 0.434.

## Price

The timed peer of a mass return can finish 3 to 6 s later. The limit also yields to other traffic that fills the queue. After 1 s at its minimum window it
accepts the delay as part of the path; only a model tests that.

## What remains

An author with over 3 records in progress now uses a coordinator again, which 50 writes/s reach. At b5db250, on a contended host, p99 was 198 ms
without a catch-up, 231 undisturbed, 386 in a mass return, 453 with a slow source and 1,090 with a dying one.

## Late coordinators

Those 1,090 ms had two parts: the 600 ms hedge at the dead coordinator, and 250 ms in which the next one waited for the dead holder's
acknowledgement. That wait is now as long as the quorum took, at least 100 ms, and the author avoids a coordinator once its response is overdue.
An earlier hedge was not built: by arithmetic it gives 530 ms, and it adds load when latencies vary.

| Version | Simulated p99, against 202 | Real: source dies | Real: slow source |
|---|---|---|---|
| The shorter wait, and late coordinators last | 927 | | |
| Also no preference for connected holders, which had concentrated the writes (ed212d8) | 383 | 383 | 785 |
| Slow only relative to the current latencies (8fbd6d8) | 314 | 877 | 506 |

Real figures pool 3 `peak_week` runs on reserved cores, against 194 ms without a catch-up. The target is not met reliably. The writes that go to the dead coordinator before
its first response is overdue are close to 1% of a run, which probably explains 383 against 877. The random choice made a slow source worse than the earlier 453 ms.

A first ranking put every late coordinator behind holders that were never tried. In a partition, where half of those are unreachable, the slowest write
20 to 30 s after the cut took 10.6 s instead of 1.7 s. Now only silent ones are last, and at 8fbd6d8 it takes 0.3 s (simulated, one seed each).
