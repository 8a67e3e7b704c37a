# The cost of a round on a stalled link

With 40,000 real peers, 57 of 38,978 requested rounds that moved no record cost 16,077 to 25,594 bytes, against the usual 7,000 and a promise of
16,000. Most had taken 6.8 s or more. A requested round always dialed, so the suspect was QUIC's retransmission of the handshake.

## Reproduction

Two real endpoints exchange one request of 150 B and a response of 400 B through a loopback proxy. From the start, the proxy drops or delays one
direction. Cells are the UDP payload that both sides sent, with a handshake / in datagrams; one run each.

```sh
cargo test -p lumen-net --test network stalled_link -- --include-ignored --nocapture
```

| Stall | Client's packets dropped | Client's delayed | Server's dropped | Server's delayed |
|---|--:|--:|--:|--:|
| None | 7,190 / 804 | 7,645 / 804 | 7,226 / 804 | 7,167 / 804 |
| 1 s | 11,965 / 1,692 | 9,565 / 1,578 | 34,927 / 3,216 | 12,793 / 2,412 |
| 2 s | 14,365 / 1,988 | 12,013 / 1,965 | 26,121 / 4,020 | 15,334 / 3,216 |
| 4 s | 16,969 / 2,284 | 14,364 / 2,352 | 36,312 / 4,824 | 20,913 / 4,020 |
| 7 s | 19,337 / 2,876 | 16,837 / 3,126 | 28,110, failed / 6,432 | 25,833 / 5,628 |

That covers the observed range. The worst column is invisible in a round's report, because the initiator never receives those packets.

## Options

| Option | Verdict |
|---|---|
| Fewer retransmissions, by a higher initial round-trip time | Not built. Every dial with one lost packet would wait longer, and the server's repeated flights remain. |
| The probe of background rounds | Not built. It dials after 1.6 s of silence, which is during the stall. |
| A probe in datagrams only, and a dial after 10 s | Chosen. Its bytes are added to the report. |

A requested round that finds a difference now takes one more round trip. One to a dead peer fails after 20 s instead of 10, and one over a
datagram port that is not yet known to be blocked takes 10 s longer. Background rounds keep their early dial, because they give up after 8 s.
