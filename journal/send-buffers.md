# A bound on all send buffers

QUIC keeps written bytes until they are acknowledged, up to 16 MiB for each of 2,048 connections. A receiver that merely stops reading
costs nothing, because flow control blocks the writer. One that stops acknowledging keeps its whole window in the sender's memory, also after
the sender has dropped the streams and released their quotas. In a test over loopback, each stopped receiver held 8.1 MiB, with no limit on the sum.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A smaller fixed send window | 128 MiB over 2,048 connections is 64 KiB, which carries 6.5 Mbit/s at 80 ms: a third of a home uplink (arithmetic). |
| Shares of a budget, as for receive windows | iroh 1.7 cannot change the send window of an open connection. |
| Written bytes minus transmitted bytes | Misses what was sent and never acknowledged, and retransmissions lower it. |
| Count the bytes, and block writers at the limit | Stalled receivers would then block every other connection for the 15 s idle timeout. |
| Count the bytes, and close a connection at the limit | Chosen. |

QUIC does not report its buffer's size, but it keeps a reference to any write above 1,452 bytes. The drop of that reference releases the count.
Shorter writes are copied, so they count until a later long write or the end of their stream is acknowledged.

The closed connection is the one with the highest sum of bytes times age. By bytes alone it would often be a healthy catch-up; by age alone, a
connection whose only counted bytes are the short request that began a long download.

## Result

With 24 stopped receivers, the open connections hold at most 128 MiB, for writes of 1,400 bytes and of 64 KiB, and a concurrent healthy transfer completes.

The accounting did not measurably slow a catch-up of 400,000 records over home links (real processes, load average 75 to 145). Medians of 3 runs
were 6.50 s with it, and 6.62 and 6.54 s without. A second series with it was cut short by a time limit after runs of 7.04 and 7.00 s, so
a cost of a few percent is not excluded.
