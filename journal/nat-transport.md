# One socket, and a router beneath QUIC and exchanges

## Problem

With a relay configured, every peer lost its exchanges, because they had a second UDP port that nothing traversed NAT for. On 2,000 real
peers only 181 became `complete` and 23% of the writes were saved. A round in agreement cost about 40 kB behind NAT, and all forwarding
went through one machine. The design is in docs/protocol/reachability.md; this entry has the choices and the failures.

## How to share the socket

Identity, address discovery and traversal had to be ours in any case, because exchanges need them and iroh applies its own only to its
own IP paths. So the router was written first, and both candidates run on it. The third way, a fork of iroh with a receive hook, keeps
iroh's traversal of 22 kB for each connection and was not built.

- **noq** directly, with `Endpoint::new_with_abstract_socket`. Chosen.
- **iroh** with `unstable-custom-transports`: `nat-transport-iroh.patch`, which applies to commit 7c19fee.

Real sockets, dev profile with optimized dependencies, on a 32-core VM at load 90. The NAT rows are from `measure_connection` in
`crates/lumen/tests/home_network`, with nftables routers, no added delay and both variants running at once; the bytes are the dialer's.
The others are from `cargo bench -p lumen-net --bench transport -- transfer`, alternately. Each cell is the range of 3 runs.

| Measure | noq | iroh |
|---|---|---|
| Traversal, handshake and first request, hole punched | 4.7-5.0 kB | 7.1 kB |
| The same, forwarded | 4.8 kB | 7.2-7.4 kB |
| Idle with one connection and one introducer, punched; forwarded | 107-112; 163-171 B/s | 109-117; 174-182 B/s |
| First response through NAT, no delay | 3.9-14.2 ms | 4.4-11.7 ms |
| First response at 80 ms | 0.17-0.18 s | 0.17-0.18 s |
| 100 MB, punched; forwarded | 127-157; 22-31 MB/s | 113-120; 23-30 MB/s |
| 40 MB from 8 sources on home links | 3.77-3.91 s | 3.67-4.05 s |
| 200 MB on loopback | 1.33-1.38 s | 1.60-1.76 s |
| Packages in Cargo.lock | 383 | 542 |

On home links they are equal. iroh costs 2.3 kB more for each connection, by reading for multipath and its own traversal, whose removal
needed the `transmute`. It also takes one datagram for each receive on a custom transport. I had expected its keep-alive to matter; it does
not, since ours is also 5 s and exchanges leave few connections open.

## Decisions inside the router

- **Virtual addresses instead of QUIC migration.** QUIC sees one address for each peer, so a handshake can start through a forwarder and end
  directly. Direct QUIC packets have no envelope, so bulk bytes did not rise; the price is a sealed ping before each dial, which tells the
  receiver whose source address it is. A tag on each packet would have cost 0.75% (arithmetic).
- **Address validation moved down.** Exchanges had a token for it, bound to one source address. A retransmission that arrives by another
  route broke that, and QUIC and the forwarder needed the same rule. One allowance for each link replaces it.
- **One forwarder for each connection.** Striping would reorder packets. A catch-up has 8 or more sources with their own introducers.
- **Dial-back from a third machine and a new port.** Passive evidence, a datagram from a peer that was never contacted, is wrong for 30 s after
  a restart and never arrives in a small network. A new port of the observer alone passes an address-restricted NAT.
- **The reply takes the request's route.** A direct reply would save 40 ms at the first contact, and cost 400 ms whenever punching fails. Not built.

## What failed

| Failure | Found by | Fix |
|---|---|---|
| A round with a peer without UDP cost 24 to 31 kB in a stall of 7 s. TCP's backoff outlasted the 10 s probe, and the dial that followed was forwarded. | Real processes; the in-memory test models TCP without backoff and showed 8 kB | No dial after an unanswered probe, which now lasts 20 s. A TCP link closes after 4 s without an acknowledgement, and a replaced introducer gets a last ping. |
| 100 joins/s no longer fit one ticket contact: the slowest took 3.4 s, against a limit of 3. | Simulation | See below |
| After the loss of the only relay in use, a write took 16 s, against 10 to 12 s with iroh. | Real processes | Retransmissions try every route in turn, and the sender's own relays: 0.8 s |
| A peer that restarted at another address within 25 s lost its first handshake flight, 360 ms or more. | Real processes | A route that awaits validation gets copies |
| Several sources of a catch-up shared one forwarder, and a peak week took 10.7 s against 8. | Real processes | A dial takes the less loaded introducer |
| A peer without UDP never joined through a contact that had become public, because its stored address still named dead introducers. | Simulation, 1 of about 1,100 seeds | Until a datagram arrives, the direct address is tried after the introducers |
| An outsider could keep an idle route with one replay and junk QUIC packets. A member could cut a peer off with a relay URL that pins its key, or take its forwarded packets with a matching short ID. | An independent review | An unvalidated route blocks no other, QUIC packets introduce no route, a relay proves its key, and the short ID is a hash |

For the join storm my first guess was the pings, dial-backs and registrations. Exempting the first contact from them for 0.4 s did not pass.
A count of its packets showed that 800 of 2,700 answers went over TCP: the fallback took overload for blocked UDP. Delaying that alone made it
worse, 6.4 s, with 3,200 datagrams out, because each retransmitted request got the whole response again. Three changes were then measured only
together, at 2.1 s: a retransmission gets one fragment, the exemption grows with the contact's delay, and checks back off.

Each change of the advertised address is gossiped to the whole view. So the observed address now waits for the first introducers, and the
timeout of an introducer grows with the delay of its answers. Both answer a suspicion from the load test on saturated machines, and neither was
measured alone.

## The round that reported 32,866 B

The meter of a stream was the counter of its connection, so writes and pushes on that connection counted toward a round. That is the likely cause
by reading; the run was not traced. A test with two streams shows the fix. A requested round now probes in an exchange even with an open
connection, so agreement is counted exactly. QUIC has no byte count for each stream, so a stream that shares its connection scales its payload.

## Open

- On saturated machines, 5 rounds of the load test reported 16.1 to 17.5 kB and moved no record. By reading, their probes differed by records in
  flight, and a forwarded dial followed: 9.6 kB, plus 4.8 kB for each retransmitted flight (arithmetic). Two remedies were not tried: an initial
  round-trip time taken from the probe, and dropping the second packet of a retransmitted flight on a forwarded route.
  Two simulated seeds (117 and 300140) failed in the same way. A requested round now repeats its probe after 1.5 s before it dials, which lets a record in
  flight arrive. That makes the case rare, not impossible: both probes can differ under a steady stream of writes. [Short streams](short-streams.md) have since replaced that.
- Without UDP, `overnight` took 1.3 to 1.9 s against 0.8 to 1.1 s for a public peer (real processes, 20,000 records, a busy machine, 4 runs). Each
  start waits 150 ms for UDP, and each new public peer costs a TCP handshake. Storing the last reachability would save the first.

## The cost of a first exchange

The UDP or TCP payload, on all hops, of a first exchange with a request of 120 B and a response of 200 B. The figures are from the real
router and exchanges on an in-memory network, with 40 ms for each hop: `cargo test -p lumen-net --test network nat::round::round -- --nocapture`.

| Responder | Response time | Bytes | Most of 20 runs at 15% loss | Most in a stall of 7 s |
|---|---|---|---|---|
| Public | 80 ms | 0.5 kB | 1.9 kB | 6.0 kB |
| Behind NAT or TCP only | 160 ms | 1.1 to 1.5 kB | 6.9 kB | 8.8 kB |

A connection costs a further 4.8 kB on each hop, and retransmissions of its handshake can double that. A TCP-only requester needs 80 ms more for the TCP handshake. [Performance](../docs/performance.md) has the figures of whole peers.

## The design at 47e6cf01

Most peers are behind NAT. A **router** beneath QUIC and exchanges delivers each packet to a peer ID, so
neither notices when a route changes. It uses one UDP port, for IPv4 and IPv6, and the TCP port with the same number. The code and its
tuning constants are in `router/` of `lumen-net`.

| A peer is | If | Others reach it |
|---|---|---|
| Public | Unsolicited datagrams arrive | Directly |
| Behind NAT | They do not | Through one of its 2 **introducers**, and directly once hole punching has succeeded |
| TCP only | No datagram arrives | Through its introducers, to which it keeps TCP connections |

A peer learns its address from pongs, and measures its kind by asking for a dial-back from a port that it has never contacted. Every public
peer is an introducer, so forwarding capacity grows with the network. A relay is an introducer outside it.

Some NATs and firewalls admit every port of an IP address that was contacted, so a translated address, or a global one with `--relay`, is public only if a dial-back over TCP arrives too.
That is waived for the address of `--public-ip`, and while no introducer or relay answers the peer.

A dial-back within a LAN or over IPv6 proves nothing about other peers. Such a peer counts as behind NAT once an introducer with a wider scope
accepts it. It reaches that introducer on whichever link works, so its router needs no NAT hairpinning. A peer without UDP or IPv4 contacts
the peers that it cannot reach through one of its own introducers.

### Invariants

1. A peer contacts only addresses from its tickets, its options and other peers. It asks name servers only for a relay's host name.
2. A packet without a proof of the network's secret gets no answer.
3. A source address gets at most 3 times the bytes that it sent until it has answered a ping, so a forged one amplifies little.
4. A forwarder sees IDs, addresses and sizes, and can drop packets. It cannot read or change them.
5. A peer uses the route on which it last heard from the other, preferring direct to forwarded and UDP to TCP. Retransmissions try the other routes,
   relays included, and a probe of an absent peer takes all of them.
6. Forwarding takes at most a quarter of the lower of `--upload-limit` and `--download-limit`.

### First contact

```mermaid
sequenceDiagram
    participant A as A, behind NAT
    participant I as B's introducer
    participant B as B, behind NAT
    A->>I: Forward(sealed: request, Punch)
    A--xB: Ping, which opens A's NAT
    I->>B: Forwarded(the same sealed packet)
    B->>A: Ping
    B->>I: Forward(sealed: response)
    A->>B: Pong, Ping
    I->>A: Forwarded(response)
    B->>A: Pong
```

The response takes 2 round trips, and later packets go directly. A read or a write starts hole punching only with its second request to a peer, or with a retransmission. A silent peer is pinged once in 10 s. Where hole punching fails, as between a symmetric and a port-restricted NAT,
the introducer keeps forwarding, QUIC included. Connections are spread over the introducers, so a catch-up uses many uplinks.

### Trust

Sealed packets have no forward secrecy, and the sender's ID is visible on the path. A host that captures packets can insert itself as a forwarder.
A peer accepts a packet 4 times on validated or selected links and 4 times on others, while it is among the latest 16,384 and was seen in the last minute. A replay from
another address uses neither the sender's forwarding limit nor the table entry of a validated link. A member can advertise any address, also one in a LAN, which then gets pings, requests and TCP connections but no more than the first 4 kB of a connection.
A peer on the internet sends to a loopback or IPv4 link-local address only if a packet came from there, or `--relay` names it.

### Small MTUs

After 8 large packets on an IPv4 link, and then at most once a minute, a peer sends a ping of 1,232 B. Without an answer, it repeats that ping
at doubling intervals, both whole and in fragments. While only the fragmented one is answered, it fragments every packet of over 548 B on that link.
