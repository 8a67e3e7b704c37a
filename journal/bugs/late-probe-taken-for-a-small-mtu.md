# A queue passed for a small MTU

**Found by** the limits tester, a model, in a packet capture of real peers.

**How it showed.** In an overload on loopback, MTU probes and fragments were 8 to 9% of all packets.

**Cause.** A probe without an answer after 0.4 s was repeated both whole and in 3 fragments, so its failure cost four times its success. One answer to the fragmented copy switched the link to fragments.

**Fix.** A small ping follows each repetition instead. A queue delays both alike and keeps their order, so only a ping that overtakes its probe counts, and only until the next repetition.
A link needs fragments after two of those. The second round starts at the answer to the first. No first probe is sent in an overload.

The fragmented copy also proved that the other side reassembles, which every peer of this wire version does.

**Test.** `queue_that_delays_or_drops_probes_causes_no_fragment` in `lumen-net`.

**Cost.** A link with a small MTU is detected one round trip later (arithmetic). Three lost probes in a row still enable fragments until a probe passes.
