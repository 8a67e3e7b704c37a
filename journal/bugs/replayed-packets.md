# An outsider who replayed one packet evicted links and drained limits

**Found by** the reviewer of the router, a model, by reading; reproduced on a real relay.

**Symptom.** A relay forwarded all 500 copies of one captured packet, and charged them to its sender. Each source port created a link, which evicted idle ones.

**Cause.** The router kept no record of packets.

**Fix.** It counts the copies of recent proofs, and drops a packet beyond 4, the number that the TCP fallback and two routes can cause. A dropped packet creates no link and leaves a TCP connection pending, so that closes after 4 s. Validated and selected links have their own count: otherwise a replay that overtakes a packet would suppress it. For an outsider with more packets than the table remembers, a forwarding limit applies per sender and source address, and a full table evicts unvalidated links first.

**Limits.** Such an outsider still uses the forwarder's total limit, as any flood uses its link. A host that overtakes every packet of a first contact delays it, like a hop that drops packets.

**Test.** `replayed_packets_are_not_accepted_or_forwarded` and `replays_of_many_packets_evict_no_validated_link`. The mock QUIC packets of the tests and the simulator gained packet numbers, because they were all equal.

**Cost.** By arithmetic, up to about 1.3 MB per peer, and one table update per sealed or forwarded packet.
