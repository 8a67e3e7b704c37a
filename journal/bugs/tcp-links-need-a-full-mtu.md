# A peer without UDP received no record on a path with a small MTU

**Found by** the operator tester, a model, with real processes in network namespaces.

**Symptom.** The path dropped large packets without an ICMP error. The peer received no record, and made other peers' misses `unavailable`.

**Cause.** Its TCP connections used segments of the interface's MTU. Heartbeats passed, so it stayed a holder, but each large transfer stalled its connection.

**Fix.** On Linux, an outgoing connection announces a maximum segment size of 536 B, which applies to both directions. That fits the MTU of 576 B that UDP links support.

**Test.** `segments_of_both_directions_fit_the_smallest_mtu`.

**Cost** (arithmetic). Headers are 9% of the bytes of a TCP link instead of 3.5%, and it carries 2.8 times the packets.

**Measured cost** (a later network tester, real processes). Under packet loss, throughput is proportional to the segment size. A TCP-only catch-up of 16 MB (20 Mbit/s, round trip 40 ms, loss 0.5%, CUBIC) took 108 and 110 s, against 36 and 42 s before the fix, and 9 s without loss. With BBR it took 16.6 s against 12.6 s (1 run each). [Auxiliary connections](../tcp-links.md) have since removed that cost.
