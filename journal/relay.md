# Relays

A volunteer must be able to run a relay on a home server without a certificate, and the network must outlive any
one relay. Figures are from real processes.

## Trust without a certificate

| Option | Verdict |
|---|---|
| Plain HTTP | Not built. Address discovery uses QUIC and needs TLS anyway, and an access token would travel in clear. |
| A certificate authority derived from the network secret | Not built. The relay would need the ticket, and could then read the archive. |
| A key pin and a token in the URL | Chosen. The URL already travels in tickets and peer records, and the relay knows nothing of the network. |

## What failed

- **No home relay without UDP.** With iroh's minimal probes, a peer picks a relay only by QUIC address discovery,
  and relay tests timed out where that did not run. HTTPS probes, which go only to known relays, are now on.
- **Failover did not reconnect anyone.** Peers excluded a dead home relay after 3 s, but a write was still pending
  after 120 s: each knew the others only at the dead relay and had no path for announcing a change. A dial now adds
  the other known relays after 1.5 s. With that change alone, the write was saved after 12.8 s.
- **A spare relay would have stayed unknown**, because peers advertised only their home relay. They now advertise
  their configured ones too.
- **Hole punching seemed to fail in 2 of 5 connections.** The first guess, links that were not yet up, was wrong:
  waiting for them left 2 failures in 15. The test's bridge had no fixed MAC address, so adding a home could
  invalidate ARP entries and delay address discovery. With a fixed one, 15 of 15 went direct.
- **The first hole-punching test was wrong.** It required a catch-up of 0.3 s to bypass the relay, which depends on
  a race with address discovery. The test now kills the relay and requires a save.

## Idle cost for a peer

25 idle peers on loopback, 60 s, one run each, at the same time:

| | CPU per peer | Bytes sent per second | Median anonymous memory |
|---|---|---|---|
| No relay | 0.24% of a core | 253 | 6.8 MiB |
| One relay | 0.36% | 597 | 7.6 MiB |

The relay used 0.93% of a core. Its idle cost comes from iroh's 5 s keep-alive on every path, which cannot be
lengthened. By arithmetic, 40,000 peers with 24 connections each need about 22 relay cores.

## Failover on the shared socket

Real processes, each peer behind its own nftables router in network namespaces, with no added delay, on a busy 32-core AMD EPYC VM. The tests
need root, iproute2, util-linux and nftables, and print `SKIPPED` without them.

```sh
cargo test -p lumen --test home_network nat:: -- --nocapture
```

| Event, with 4 peers and no public one | Time until the next write is saved |
|---|---|
| The relay that every peer uses is killed, and a second is known | 0.8 s |
| The author's router gets a new public address | 0.8 s |
| One peer resumes from a pause and one from a suspend, after 21 s | 0.1 to 0.3 s |

On a home link the relay's uplink limits forwarded transfers: at 20 Mbit/s that is about 2.3 MB/s for all peers together.
