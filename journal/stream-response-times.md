# Response times on streams

## Problem

In seed 6009231 no machine receives datagrams outside connections. An author resumed from a suspend of 6.6 s, and its membership
requests waited for the simulated retransmission backoff. 3.1 s later it had a queuing delay of 1.46 s, its latest response was 2.93 s
late, and it refused its only request, of 22 records, in an idle network.

Seed 2020620 in [overload.md](overload.md) had the same cause. Its fix changed admission control, and applied only after a timely response.
The fault is in the samples: an exchange echoes the clock of the transmission that it answers, but a request on a stream was timed from its start.

## Options

In simulation, one of 16 peers with round trips of 10 to 140 ms stalls for 3 to 19 s, by a suspend or a link outage, with or without
a write in progress. Up to 5.5 s later it gets 22 records, 60 records or 4 concurrent writes. Each row is one change by itself,
with 720 trials without datagrams. In 720 trials with datagrams, no variant refused anything, which located the fault.

| Variant | Trials with a refusal |
|---|---|
| No change | 56 |
| The only request may have 49 records, even after a late response | 52 |
| Late responses count only once a request sent after the first of them is late too | 1 |
| A stream's sample is always the connection's smoothed round-trip time | 0 |
| A response time over 8 times that is discarded | 0 |
| A response time over 8 times that is replaced by it (kept) | 1 |

The choice among the last four rests on reasoning:

- Waiting for a second late request delays the detection of a real overload at every peer.
- QUIC's smoothed time follows a rise by an eighth per sample, and an idle connection has few samples. The simulator does not model that lag.
  The same eighth gives the factor 8: a round trip that QUIC has measured is never replaced.
- Discarding can leave a peer on a LAN without samples, because a handler can take longer than 8 round trips there.

## Cost and limits

30 simulated machines without datagrams got 9,000 writes in 30 s. With and without the change, 226 were saved, 153 stayed pending and 8,621 were refused.

A retransmission wait under 7 round trips still counts. That probably explains the remaining refusal, of 60 records, which was not traced.
A longer delay that QUIC does not measure, such as in a handler's queue, no longer counts on streams. The change was not run on real processes.

The first directed tests stalled for 15 s and passed without the fix. That is the idle timeout of connections. They now stall for 7 s, and fail without it.
