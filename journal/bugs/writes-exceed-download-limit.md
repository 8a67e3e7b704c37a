# Other peers' writes exceeded the download limit, and starved own writes

**Found by** the operator tester, a model.

**Symptom.** Beside 6 busy authors, a peer with `--download-limit 100kB` received 492 kB/s, and one with 10 kB received 67 kB/s. It stored little of that,
and its own writes of one byte stayed pending.

**Cause.** The limit acted only through flow control. A datagram has none, and each write on a stream starts with a full window. The limiter then delayed
bytes that had already arrived until their requests timed out, and the acknowledgements of own writes queued behind them.

**Fix.** The receiver answers a write with a `Backoff` notice once writes exceed half of its limit. For some seconds, the sender then omits its pushes and
prefers other holders. A write whose quorum needs the receiver waits until the excess is repaid. Gossip, which has flow control, delivers the rest.
Writes and acknowledgements that have arrived in datagrams are handled at once.

**What else was considered.** A limit in the peer record does not tell a sender how much the others send. A flag in that record would reach distant authors
only with their next look-up.

**Tests.** `write_hedging/download_limits.rs` of the simulation suite.

**Cost.** An overloaded holder gets records by gossip, up to a minute later. If the quorum needs it, writes slow down to its limit. A 0.2.0 sender ignores the notice.
Each sender learns only from its own first write, so very many authors that each send one can still exceed the limit.

**Follow-up.** `writes_are_saved_within_the_limit_if_every_holder_has_one` failed on 3 of 8 seeds: small writes exceeded the limit by 24 to 41% (simulated), because their packet headers did not count. They do since.
