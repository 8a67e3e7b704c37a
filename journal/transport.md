# Transport settings

Catch-up runs over connections that are new or have carried only heartbeats, so its time depends on how fast a
connection reaches the link rate. This entry covers iroh 1.7 and its QUIC library, noq 1.7.

Figures are from real endpoints behind a UDP proxy that emulates links: 80 ms round trip, 20 Mbit/s per source,
100 Mbit/s at the receiver, 80 ms tail-drop queues. Each cell is the range of 3 runs in seconds, handshake
included. The command is `cargo bench -p lumen-net --bench transport -- transfer --help`. These runs used the dev
profile (optimized dependencies) on a 32-core AMD EPYC VM at load 50 to 110, so loopback times are only ratios.

## Congestion control and initial window

"Limit" is arithmetic: two round trips plus the payload at 94% of the link rate.

| Case | Limit | CUBIC, 10 packets (default) | CUBIC, 64 | BBRv3, 10 | BBRv3, 32 | BBRv3, 64 | BBRv3, 128 |
|---|---|---|---|---|---|---|---|
| 0.2 MB | 0.25 | 0.55-0.56 | 0.33 | 0.51-0.52 | 0.37-0.38 | 0.31 | 0.27-0.29 |
| 1.5 MB, 8 sources | 0.29 | 0.57-0.58 | 0.34-0.35 | 0.53-0.54 | 0.40 | 0.34-0.35 | 0.30-0.32 |
| 5 MB | 2.29 | 2.59-2.60 | 2.35-2.36 | 2.56-2.58 | 2.43-2.45 | 2.37-2.38 | 2.31-2.32 |
| 5 MB, 1% loss | 2.31 | 27-31 | 27-28 | 2.66-2.68 | 2.48-3.01 | 2.42-2.52 | 2.34-2.46 |
| 40 MB, 8 sources | 3.56 | 3.87-4.26 | 3.66-4.16 | 3.89-4.31 | 3.79-4.10 | 3.64-3.91 | 3.61-3.65 |
| The same, 1% loss | 3.60 | 31-37 | 30-32 | 4.00-4.22 | 3.82-3.93 | 3.75-3.91 | 3.74-3.99 |
| 40 MB, one 100 Mbit/s source | 3.56 | 4.24-4.50 | 4.09-4.77 | 4.64-4.71 | 4.50-4.83 | 4.75-4.80 | 4.31-4.80 |
| 1 MB at 2 Mbit/s: bytes sent per payload byte | | 1.10-1.11 | 1.13-1.14 | 1.05 | 1.12 | 1.29-1.40 | 1.55-1.81 |

BBRv3 alone gains 8x to 11x at 1% loss and nothing without loss. A window of 64 packets alone gains 0.2 s on a
short transfer. 128 gains 0.03 s more but wastes over half again on a slow uplink, so the product uses 64.

Plain BBRv3 (commit edbcfb5) then failed in two ways.

**It was far slower on a used connection.** The first benchmark had only new connections and hid this. After 7 s of
one small request every 200 ms:

| Case | Plain BBRv3 | Product |
|---|---|---|
| 0.2 MB | 3.85-4.05 | 0.22 |
| 5 MB | 7.3-26.2 | 2.28-2.29 |
| 5 MB, 1% loss (plain: after 15 s) | 8.6-72.9 | 2.36-2.44 |

In noq's source, `on_end_acks` either clears the application-limited marker or sets it, never both. Some idle
packets therefore count as bandwidth samples, and startup ends at the rate of the heartbeats. The product calls
it twice, and restarts a controller whose window falls below the initial one on a path that has not been
saturated for 2 s. The two changes were measured only together.

**It halved loopback throughput.** 200 MB, alternately: BBRv3 2.21-3.52, CUBIC 1.17-1.30. A path with a round trip
under 2 ms now switches to CUBIC: 0.99-1.30.

One gap remains: 50 MB from one source at 1% loss took 26.5 s against a limit of 21.7 (one run).

## Stream window

One stream from one 100 Mbit/s source, BBRv3:

| Window | 40 MB | 20 MB, 1% loss |
|---|---|---|
| 1.25 MB | 3.79-3.89 | 3.24-3.50 |
| 2 MiB | 4.75-4.80 | 2.84-3.02 |
| 4 MiB | 4.21-7.01 | 2.35-2.40 |

The guess that a larger window is always faster was wrong: without loss it lets BBR overrun the queue (up to 1.23
bytes sent per payload byte, against 1.03). Each blocked stream also holds its window in memory.
The window is now 512 KiB, which saved 23 MiB in a catch-up on loopback (catch-up-memory.md).

## Rate limits

A limit on payload alone would miss acknowledgements, handshakes and retransmissions, which reached 40% above. So
streams prepay their payload, and the transport counter's excess is charged afterward. A download limit also
shrinks the stream window, because every new stream receives one window unasked. The connection window stays
large, so that a throttled sync stream cannot block a heartbeat.

At 500 kB/s on real processes, the steady rate was 0.999 to 1.000 (upload) and 1.001 to 1.009 (download) of the
limit in 3 runs. A whole 5 MB catch-up averaged 0.83 of a download limit; the likely cause is that its last
windows are paid for while nothing more arrives.

## Connection pool

- Closing an idle connection after a fixed delay would race with a stream that the other side has just opened, and
  would make a healthy peer look dead. The drain exchange costs one round trip per close and needs no delivery
  reports from the transport. The fixed delay was not built.
- A caller whose new connection closed at once dialed again until its timeout. A test of pausing found it.
- Reading only one stream header at a time before authentication looked like a cheap bound. It could deadlock when
  a later stream filled the 64 KiB window, and is gone.
- A direct handshake plus 1,200 B each way cost 12,807 B of UDP payload, and the same exchange on the open
  connection 2,633 B (one loopback run).

## The design at 47e6cf01

When a resource such as stream slots or frame memory is exhausted, a stream that is waiting for a slow or greedy remote peer is preempted.
Once a peer has left 4 transmissions unanswered for 2 s, all requests to it, except those of a round, share one retransmission per 2 s.

### Byte counts

The bytes that a round reports are its UDP or TCP payload on all hops, with hole punching, the handshake and retransmissions.
Packets lost on their way to the reporting peer are missing. Streams of one connection share its overhead in proportion to their payload.

### Rate limits

`--upload-limit` and `--download-limit` count the payload of all packets, including those forwarded for other peers. Each service
keeps a share of an exhausted limit, so a catch-up cannot starve writes. A download limit acts through flow control, and so allows
a burst of about half a second's allowance.
