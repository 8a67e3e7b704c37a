# The cost of a round on a stalled link

With 40,000 real peers, 57 of 38,978 requested rounds that moved no record cost 16,077 to 25,594 bytes, against the usual 7,000 and a promise of
16,000. Most had taken 6.8 s or more. A requested round always dialed, so the suspect was QUIC's retransmission of the handshake.

## Reproduction

Two real endpoints exchange one request of 150 B and a response of 400 B through a loopback proxy. From the start, the proxy drops or delays one
direction. Cells are the UDP payload that both sides sent, with a handshake / in datagrams; one run each, at 658a032.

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
| Fewer retransmissions, by a higher initial round-trip time | Measured [below](#a-cheaper-handshake). Every dial with one lost packet waits longer, and the server's repeated flights remain. |
| The probe of background rounds | Not built. It dials after 1.6 s of silence, which is during the stall. |
| A probe in datagrams only, and a dial after 10 s | Chosen. Its bytes are added to the report. |

A requested round that finds a difference now takes one more round trip. One to a dead peer fails after 20 s instead of 10, and one over a
datagram port that is not yet known to be blocked takes 10 s longer. Background rounds keep their early dial, because they give up after 8 s.

## A cheaper handshake

The probe avoids most handshakes, but not those to a peer with a blocked datagram port or after a long silence. Packet traces and noq's source
showed where their bytes go:

- 2.2 of the 7.2 kB were two packets with connection IDs for the 8 paths that iroh negotiates. After a loss they are sent again.
- Each probe timeout sends 2 packets, and RFC 9000 pads an Initial packet to 1,200 B. A dialer's timeouts are at 0.45, 1.35, 3.15, 5.95 and 9.75 s.
- A repeated Initial packet gets only an acknowledgement. The acceptor repeats its lost flight on its own timer.
- After such a loss, the acceptor sent its Handshake packet of 410 B up to 18 times at once. No setting controls that.
- MTU discovery and NAT probes were already off, and the traces had no path validation, so nothing was left to defer.

The measurement now has a round trip of 80 ms. Its 64 stalls are the 16 above, each starting at the affected side's first, second, third or fourth packet.
A second series sends 1,000 requests at 15% loss in each direction. Three runs of the first two rows ran side by side, and one of each other row.
From the fourth row on, all have 3 paths.

| Variant | No loss | Stalls: most bytes | Over 16 kB | Failed | Loss: over 16 kB | Failed | p90, p99 |
|---|--:|--:|--:|--:|--:|--:|---|
| 8 paths | 7.2 kB | 29.5 kB | 13-15 | 1 | 54-57 | 0 | 1.3-1.4, 3.3-3.5 s |
| **3 paths (chosen)** | 5.7 kB | 28.0 kB | 7 | 1 | 6-10 | 0 | 1.3-1.4, 3.3-3.7 s |
| No multipath | 5.0 kB | 27.3 kB | 7 | 1 | 3 | 0 | 1.5, 4.3 s |
| Initial round-trip time 333 ms instead of 150 | 5.6 kB | 28.8 kB | 6 | 1 | 15 | 0 | 1.9, 4.9 s |
| Address validation of every dial, so that the acceptor repeats nothing at first | 7.0 kB | 29.4 kB | 19 | 1 | 53 | 0 | 1.9, 5.1 s |
| Both of these | 7.0 kB | 30.3 kB | 8 | 3 | 68 | 2 | 3.3, 8.5 s |
| Until the first acknowledgement, pacing at 400 B/s after 3,600 B | 5.6 kB | 21.0 kB | 5 | 1 | 15 | 0 | 1.8, 5.5 s |
| The same at 600 B/s after 1,200 B | 5.7 kB | 23.0 kB | 2 | 0 | 41 | 7 | 2.9, 10.4 s |
| The dialer gives up after 3 s, which is a budget of 5 Initial packets | 5.6 kB | 19.1 kB | 2 | 9 | 11 | 0 | 1.3, 3.4 s |
| The acceptor also gives up, after 2.2 s | 5.6 kB | 13.7 kB | 0 | 16 | 3 | 3 | 1.3, 3.1 s |

Only the last row holds the limit in every stall, and it does so by failing: even a stall of 1 s can end the dial, and the next attempt spends the
bytes again. It also fails dials under loss, and more of them on a busy machine: 19 of 1,000 in an earlier run, with 8 paths and a load average
of up to 315. The dial serves writes and catch-ups too, and the acceptor cannot know its purpose.

Pacing was expected to save bytes under loss as well, but more requests exceeded the limit. Without multipath, iroh has no way to move a connection
to a better path and logs each attempt as a failure. Two paths would leave none spare while a replaced one closes.

With 3 paths, every stall that starts after a side's first packet stays under 14.1 kB, against 16.9 kB before. The limit is still missed if the
acceptor's packets are dropped from the start, if they are delayed for 4 s, or if the dialer's are dropped for 7 s.

Catch-up times differ by less than their noise. With real processes, home links and 200,000 records, the medians of 25 alternating runs were 0.71 s with
3 paths and 0.75 s with 8 after a night offline, and 3.39 and 3.33 s from an empty disk (load average 35 to 350). An earlier series of 5 runs gave
0.53 and 0.46 s, and 3.45 and 3.38 s.
