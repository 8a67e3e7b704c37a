# Review of the router's fixes, short streams and forwarder moves

By a model that wrote none of it, in about 30 minutes.

## Read

Commits cdddc49, e7c2838, e294f82, 46ec74c, 7e102b2, deafced and f8cac8b; the router (of relay URLs only the change), the packet cipher, TCP links,
UDP sending, ticket encoding, and short streams with their segments, packets and responder. Not read: TLS, QUIC and the socket driver.

## Checked

By reading; no forged or replayed packet was sent.

- **Cryptography.** The key binds both IDs and the secret, weak keys are refused, and the header is associated data. Its proof names the receiver, so a packet cannot be reflected.
  Nonces are keyed hashes of random bytes and the plaintext. Copies are counted only after authentication, so a forged body cannot use up a packet's count.
- **Amplification.** A TCP dial-back goes only to a validated source, within the rate of dial-backs. The other new frames need membership and are limited per peer ID.
  Relay queries and version answers bypass the replay count, but are no longer than their requests. A short stream's acceptor obeys the allowance of an unvalidated source.
- **Bounds and panics.** I found no reachable panic or unbounded table. Segment indices stay below 32, the pipe holds all 32 segments, and acceptors need a handler permit.
  A forwarder move needs a validated or advertised link, and its index is guarded. Packed relay URLs pass the ordinary parser.

On real processes behind NAT, these held: kills, suspends and address changes, dual-stack and IPv6-only homes (all also mixed with 0.2.0), and MTUs from 576 B.

## Findings

Shown on real processes:

1. **High, new.** A forwarded port is not public if its observers run 0.2.0, which ignores `RequestTcpDialBack`, or if only UDP is forwarded. The waiver requires that no relay is
   *known*, so a dead relay leaves the network without an introducer. Without a relay, the waiver waits 30 s for a dead introducer's removal.
2. **High, old.** `is_new_address` never accepts a new IP address from a single observer, unless that one also gave the previous report. One of two public peers therefore keeps
   advertising its former address, and clients have nothing to follow.
3. **Medium, new.** A ticket with two relays still has version 2, so 0.2.0 calls it truncated. The changelog does not say so.
4. **Low, new.** A ticket from a substitute port stops working at the first start with the original port free.

By reading only:

5. Replay protection is a cache. A packet is accepted again after a minute, or after 16,384 others. Forwarded QUIC packets share the table, so 20 MB flush it. The documents state the bound.
6. `IntroduceClient` is limited per target ID, which the sender chooses. A member can make a peer derive a key, insert a table entry and send 2 small packets to chosen addresses for each packet.
   A limit per sender would close that.
7. The forwarding limit is now per peer and IP address, so a sender with many addresses multiplies `--peer-limit`. New keys allowed that already.
8. With a full link table, each new link scans up to 16,384 entries.
9. A refusal of `IP_MTU_DISCOVER` now fails the start. The UDP library tolerates `ENOPROTOOPT` and `EOPNOTSUPP` for optional socket options.
10. A retransmission records its stale address and then the newer one. Each can look like a moved introducer and discard a working route.

## What became of them

Added by the developer.

| Finding | Outcome |
|---|---|
| 1 | [Fixed](bugs/forwarded-port-is-not-public.md). |
| 2 | [Fixed](bugs/moved-peer-keeps-address.md). |
| 3 | [Fixed for relays with IPv4 addresses](bugs/two-relay-ticket-unreadable.md), open for host names and IPv6. |
| 4 | [Fixed](bugs/substitute-port-ticket-expires.md). |
| 5, 7, 8 | Unchanged, and not reproduced. |
| 6 | Open, and not reproduced. It needs the network's secret, with which `Introduce` and `DelegateDialBack` also direct packets. |
| 9 | Fixed: the option may fail, because [the router fragments](bugs/small-mtu.md) in that case. No test refuses the option. |
| 10 | Open, and not reproduced. By reading, the next packet takes an advertised route again. |
