# Review of the router and its cryptography

Wire version 5 replaced iroh by an own router beneath QUIC and exchanges. That changed the datagram key and the packet header, and moved
address validation, forwarding and peer authentication into this project. A model that wrote none of it read `router/`, `exchange/` and
the socket, TLS and relay files of `socket_transport/` line by line at c896cc6, and then the changes to them up to a9a44d2. Congestion control,
the buffer budgets and the pool were not read again; [the earlier review](cryptography-review.md) covers them.

Three adversaries were considered: an **outsider** without the secret, who may have captured packets; a **member**, who has the secret and
any number of keys; and a relay.

## Faults

The first three were found by reading and then reproduced with the real cipher on routers in memory (`tests/network/trust.rs` in
`lumen-net`). None breaks the encryption. Each lets routing state follow a field that nothing has authenticated.

| Fault | Sequence | Outcome |
|---|---|---|
| An outsider keeps a route | P has no current route to V. The outsider replays one packet of V from its own address, which becomes the route without validation. One byte, 0x40, every 300 ms then counts as a QUIC packet of V and refreshes it. V's real route has the same cost, so it never replaces it. | Fixed in e2b0e6a: a route without validation blocks no other, and a QUIC packet introduces none. |
| A member blocks other members | It advertises V as its introducer, with a relay URL that pins V's key. Each peer that contacts it takes V for a relay, uses the URL's token in place of the network secret, and drops V's packets. Up to 16 peers, until other relays evict them. | Fixed in e2b0e6a: a relay proves its key with a sealed packet before its secret applies. |
| A member takes a client's incoming packets | The sender of a `Forward` is read from the inner header, which the forwarder cannot open. V's ID with one other byte has V's short ID, needs no key, and evicts V's entry at its introducer. One packet per keep-alive suffices. | Fixed in e2b0e6a: a short ID is a hash of the ID. |
| Hole punching amplifies | One `Punch` that lists an address 8 times causes 8 pings of 79 B, about 5 times its size (arithmetic). Members only. | Fixed in e2b0e6a: one ping for each IP address, and 200 dial-backs per second. |
| The manual understated a member's reach | It named single pings and dial-backs. See the limits below. | The manual has a table of what each party can do. |

The existing test of replays passed because it replayed only while the real route was current. The three reproductions pass since e2b0e6a.

That commit and the changes beside it had two new faults of the same kind. Both were found, and their fixes checked, by reading only.

| Fault | Fix |
|---|---|
| The relay now sealed an answer for the ID in a query, whose proof was constant. One captured query let an outsider cause an X25519 operation per packet and evict the relay's keys, which was the first fault of the earlier review. | The proof covers the sender's ID. |
| A replayed `SelectForwarder` cleared the route, and the replay's own route then took its place. | The frame counts only on a validated or advertised link. |

## Checked without a finding

| Question | Result |
|---|---|
| Key derivation | X25519 of the two Ed25519 keys, with a clamped scalar; keys of small order are refused. Both IDs and the secret enter the derivation, so a key and its negation, which share a Montgomery coordinate, get different keys. The context string is new, so no key of version 4 is reused. |
| Nonces | 96 bits from a BLAKE3 stream under a seed of the process. After 2^32 packets of one pair, one has repeated with probability 2^-33. The answer to another version has a chosen nonce, but no ciphertext. |
| Authenticated fields | Version, sender, nonce and proof are associated data. The receiver is in the proof and the key. The forward proof covers sender, forwarder, target and the inner packet. A `Forwarded` envelope has no proof. |
| Reflection | Both directions share a key. A reflected packet names its receiver as the sender, and is dropped. |
| Domain separation | Each keyed hash starts with its own purpose string, none a prefix of another, and only the last field varies in length. |
| Replay | Pongs and acceptances of a registration need a token that is bound to peer and address, and at most 20 s old. Dial-backs need the check's token. Exchanges are as before. |
| QUIC | TLS 1.3 with raw Ed25519 keys, a mandatory client key, no resumption and no early data. A dialer compares the whole ID before it sends. An acceptor compares the short ID, and the stream's proof then binds both whole IDs. |
| Outsiders without a capture | Each kind of packet needs a proof or a known source. They get no byte, cause no key derivation and store only one entry in a cache of 4,096 source addresses. Neither a peer nor a relay forwards for them. |
| Amplification | A source gets 3 times its bytes and one ping until it is validated. A relay's answer is as long as the query. |
| Version conflict | It needs a header with a valid proof whose nonce echoes a fresh own token. An outsider can obtain one only from a running member of another version, and the report is then true. The exchange of headers ends after 4 packets. |
| Tables | Links, peers and debts 16,384 each; keys 4,096; clients 512; candidates 64; learned relays 16; postponed packets 2 times 2,048; TCP links and queues as documented. |
| Parsers | A packet over 1,232 B is dropped first. Frames borrow from it, each iteration consumes a byte, and at most 8 addresses of a list are used. A relay URL has at most 200 B. |

## Limits that remain

All by reading.

- A member can make a peer send to any address, also on loopback and its LAN: pings, dial-backs, and, through the address that it
  advertises, whole sealed requests and TCP connections. Through a relay URL it causes look-ups of any host name. It chooses almost none of the bytes.
- One member can change the address that a peer advertises, with two pongs, and confirm it with its own dial-back. Two reports of other peers restore it.
- A member, or an outsider with a captured packet that can reach V, can pass a ping on to V and so become a validated hop. It can then drop packets, but not read them.
- One member of another version, real or pretended, makes misses `unavailable` at each peer that it contacts.
- A captured `Forward` can be replayed without limit. Each copy is forwarded once per current route, and charged to its original sender's limit.
- With one captured packet and many source ports, an outsider can evict idle links and incoming TCP connections.
- A virtual machine that is resumed twice from one memory snapshot repeats its nonces under the same keys.
- The keys are static, as before.
- No test reached the two comparisons of the TLS key with the expected ID: a peer with another key drops the sealed ping before QUIC starts.
  `socket_transport/tests.rs` has since added a mock that seals with one key and proves another in TLS.
