# Exports and large reads failed on slow links

**Found by** the operator, core, clients and history testers, all models.

**Symptom.** At 8 Mbit/s, an export of a healthy network lacked up to three quarters of the records. At 1 Mbit/s, a 64 KiB record was always `unavailable`.

**Cause.** Hedge delays and timeouts measured duration. Every holder was asked for a page that was already arriving, 12 pages of 1 MiB at a time, and no copy finished.

**Fix.** `TransferProgress` in `lumen-net` counts the bytes of a group of requests, and waits for the own rate limit. Timeouts count only the time below 1 kB/s.
A window limits the pages of all listings to what the link carries in 3 s. It is in the peer, so every client has it. The Python client doubles its timeout while the peer is alive.

In the simulator at 10 kB/s, two things were still missing:

| Observation | Change |
|---|---|
| A page that was queued behind other steps' pages looked silent, and its hedges lengthened the queue: 2,121 of 2,659 records | Silence counts only once the other steps have had their bytes |
| Steps with a share of 16 KiB each received a record of 64 KiB: 12 of 37 records | The holder refuses, and the step reserves 64 KiB |

The simulator also delivered 32 KiB at once, which is 3 s of silence at that rate. Its frames on slow links take half a second.

I considered streaming a page and canceling it after a time. The bytes that the holder has already buffered would still use the link, so the reader asks for less instead.

**Tests.** `listing_is_whole_at_any_rate`, `large_record_is_read_once_at_any_rate` and `trickling_holder_costs_only_time` in the simulator, and `test_timeouts.py`.

**Result** (real processes, one run each). At 8 Mbit/s, 24 MB take 24 s and 24 MB. The command, the HTTP listing, the Python client and reads were exact at 10 kB/s,
100 kB/s and 2 MB/s, with a limit and with a shaped link, with payloads of 500 B and 64 KiB, and with one holder at 700 or 3,000 B/s.

**Cost.** A listing starts with a window of 64 KiB, which needs about 5 rounds to reach 12 MiB (arithmetic). A holder just above 1 kB/s is not hedged: a record can take a minute,
and a page 17 minutes. Later steps ask that holder last. [A later fix](slow-holder-delays-reads.md) hedges it in most cases. Holders of release 0.2.0 ignore the window.
