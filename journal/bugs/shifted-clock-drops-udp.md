# A shifted process clock dropped all UDP packets

**Found by** the tester of the overload fixes, a model, on real processes. The age limit of packets caused it.

**Symptom.** Under libfaketime with a clock over 4 s ahead, a peer received no UDP.

**Cause.** A packet's age was the C library's time minus the kernel's timestamp. Those are two clocks.

**Rejected, by reading.** A bound by the time since the socket was last empty would turn the idle time between two packets into a backlog.

**Fix.** The present time comes from the kernel too. It costs nothing.

**Test.** `test_peer_with_a_shifted_process_clock_receives_udp`.
