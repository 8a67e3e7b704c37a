# A forwarded port never replaced a stopped relay

**Found by** the second transport tester, a model, with real processes. It was a regression of [the TCP dial-back](peer-takes-itself-for-public.md).

**How it showed.** A peer's port was forwarded only for UDP, or its observers ran 0.2.0. After the relay stopped, the network had no introducer for good.

**Cause.** The UDP dial-back sufficed only while the peer *knew* no relay, alive or not. A dead introducer also counted for 30 s.

**Fix.** It suffices whenever the peer has no introducer. Such a peer drops a failed introducer after 2 s, and keeps trying the candidates. So a
peer behind an address-restricted NAT returns to its relay when that answers.

I rejected advertising such a peer as public beside its introducers. Peers behind address-restricted NATs would then displace working introducers.

**Test.** `forwarded_port_without_a_tcp_dial_back_replaces_a_stopped_relay` in `lumen-net`.

**Cost** (arithmetic). The peer becomes public 4 to 10 s after its last introducer stops; in 0.2.0 it was an introducer already. While a relay
or a public peer works, it forwards nothing for others unless it has `--public-ip`. During a relay's outage, an address-restricted NAT passes for public, as in 0.2.0.
On real processes, the loss of the only other public peer made requests fail for 9 and 10 s, against about 30 s before this fix and none before the TCP dial-back.
