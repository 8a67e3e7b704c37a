# Review of batch verification and exchanges

A model that wrote neither part read the SIMD curve arithmetic and the datagram exchanges line by line, against ed25519-zebra's
verification and noq's flow control. The fixes are in 4936473.

## Batch verification: no fault found

| Question | Result |
|---|---|
| IFMA limbs | Inputs below 2^51 + 2^40 fit the 52-bit multiplier, and stay below the limbs of 2p in a subtraction. Folded columns are below 300 * 2^52. |
| AVX2 limbs | 19 times a limb is below 2^31. The largest column is below 125 * 2^52. After the two carry chains only limbs 1 and 6 exceed their size. |
| Canonical form | Every value is below 2p, so one conditional subtraction suffices. |
| Decompression | d y^2 + 1 is never 0. With x = 0 both root tests hold and either sign gives 0. A non-square fails both, and the batch falls back to single verification. |
| Padding lanes | They repeat the last real point and get no scalar. |
| Digits | They are unsigned bytes, so there is no recoding carry. |
| Coefficients | They derive from the record IDs, which cover the signatures. |
| `unsafe` | Each vector type is private, and reachable only through a function behind its feature check. Other architectures use curve25519-dalek alone; that was read, not compiled. |

The existing test of extreme limbs puts the same value in every lane and checks the field only against itself. A one-off program
therefore compared both fields with Python's integers on 60,000 pairs each, with different extreme limbs in each lane: sum,
difference, product, square, root exponent, lane selection, zero test and parity. All matched, as did both curve constants, and no
limb of an arithmetic result reached 2^51 + 2^34.

## Exchanges and connections: six faults

| Fault | Evidence | Fix |
|---|---|---|
| The proof of the network secret was encrypted. Any host caused one X25519 operation per datagram, under the lock that senders need, and evicted the 512 cached keys. | An outsider's key entered the cache. | The proof is unencrypted and checked first, at no extra bytes. It is useless without the sender's key. |
| Datagrams had up to 1,384 B, and QUIC's 1,200 B. On a path that silently drops the larger ones, heartbeats pass, and a request to a recent sender without a connection never falls back to a stream. | The size is measured, the consequence read from the code. | Fragments of 1,128 B, so 1,232 B in all. |
| `Resume` repeated a response without limit, outside the upload limit. | 18 kB of packets drew 6.2 MB. | At most 3 transmissions. |
| A replayed reply counted as a round-trip sample, also after a restart, because the clock started at 0. | One replayed reply per 0.6 s made a peer saturated, so that it refuses dials and `not_found`. | Only a newer echo counts, and the clock has a random origin. |
| An IPv6 datagram socket also accepted IPv4, unlike the listen port. | It could bind an IPv4-mapped address. | `IPV6_V6ONLY`. |
| Each of 2,048 connections had a receive window of 16 MiB. | 100 QUIC clients on loopback wrote 1,599 MiB into streams that the network layer had accepted and nobody read. | Windows come from shared budgets. The same clients write 257 MiB. |

By arithmetic, the windows of 2,048 connections now sum to at most 768 MiB instead of 32 GiB. noq may allocate 2.5 times the
buffered bytes. QUIC cannot revoke a window, so each connection gets a fraction of the unused budget instead of an equal share. A
connection that got little during a burst asks again when it opens a sync stream.

The smaller fragments cost datagrams. These are datagrams per second and peer, from one simulated run each of `lumen-sim load
--peers 300 --machines 100 --capacity 100 --unlimited-formation --join-seconds 20 --idle-seconds 120 --load-seconds 40 --returns 2 --healed-seconds 60`:

| Fragment | Formation | Idle | Load | Partition | After the heal |
|---|---|---|---|---|---|
| 1,280 B | 28.9 | 1.28 | 4.36 | 13.5 | 9.4 |
| 1,128 B, with the other fixes | 29.7 | 1.24 | 4.72 | 14.2 | 10.2 |

Keeping the size and falling back to a stream was rejected without a trial: each small datagram marks the path as open again, so
every large request would wait 1.6 s, and large notifications would stay lost.

## Checked without a finding

- **Wrong answers.** An exchange ID is 64 pseudorandom bits under a key of the process, so a reply answers only its own request. A
  stored response was computed after that request was first sent. Fragments of two executions have different tokens and never mix.
  Acknowledgements also sign a nonce. So no replay yields a wrong acknowledgement, absence or agreement.
- **Keys and nonces.** Both directions share a key, and the authenticated sender ID prevents reflection. After 2^32 datagrams of one
  pair, a nonce has repeated with probability 2^-33.
- **Bounds.** Reassembly, stored exchanges, handlers and paths are bounded. A paused peer drops datagrams. The byte counters include them.
- **A taken datagram port.** Requests work in both directions, on real sockets.
- **NAT, relays and wildcard addresses** were only read. A peer with a relay receives streams alone.

## Not fixed

- QUIC also buffers up to 16 MiB of unacknowledged sent bytes per connection, and iroh 1.7 does not expose `set_send_window`. By
  reading, a ticket holder with many identities that withholds acknowledgements can fill those buffers. The threat model says so.
- An eavesdropper can replay a datagram from a forged source, which then receives copies of requests for up to 35 s.
- The amplification limit assumes 104 B of overhead where a request has 95, so the smallest request earns 3.3 times its size.
- The keys are static. A stolen peer key decrypts recorded exchanges, and lets its thief pose as other peers toward that peer.
