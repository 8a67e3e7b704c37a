# One scheduler for probes

## Problem

With 17 of 160 peers destroyed, probes of them were 70% of the idle traffic and did not decay. Eight rules chose contacts in fixed rotations, and each probe was
a padded query or a ping with five transmissions, followed by a dial. Three more loops refreshed routes, sampled clocks and copied contacts.

## Options

| Option | Result |
|---|---|
| A ping with a short timeout | Not built. Two transmissions, and a path slower than the timeout would never heal. |
| Intervals that keep doubling | Not built. One surviving address in a small ring must be used within 2 minutes, after a partition of any length. |
| Intervals scaled by the number of peers that saw the loss | Not built. It assumes that each of them can reach the contact. |
| A one-way datagram with a one-way reply, a backoff to 100 s, and 2 per second in all (chosen) | Below |

Traffic is therefore bounded, not constant: about 1.3 B/s for each dead public contact, up to about 200 B/s, and twice that for contacts behind NAT, which also get a
hole-punching packet (arithmetic).

| kB/s sent per peer; 160 real processes, all public, a tenth killed, one run each on a busy host | Before | First 2 minutes after | The next 90 s |
|---|---|---|---|
| f7c349f | 0.38 | 1.76 | 1.88 |
| The scheduler, with the new transport | 0.50 | 0.37 | 0.28 |

## What failed on the way

All in the simulator.

- Without jitter, all peers lost in one partition were due together every 80 s, and a heal took over 45 s.
- Ordering by due time starved some contacts at the rate limit. The order is now the last probe plus the interval.
- When 12 of 140 peers were cut off, their small rings did not find each other: they shared only addresses beyond the 34 public contacts that are probed
  periodically. The one burst on entering a small group now covers all of them.
- Entries grew, so a push of 48 no longer fitted an exchange and caused handshakes. I first blamed the view, and bounded that too. Both are now cut by bytes.
- With the new transport, one contact no longer served 100 joins per second. The guess was the router's pings and dial-backs, but a count of its packets showed
  1,573 membership datagrams against about 450 of the router: while the ring is small, the contact knows every position and sent each joiner a view of up to 30
  datagrams. It now refers joiners to nearer peers beyond 10 views per second.

## Timers

The crate had 61 timing constants. It has 25, of which 9 in `timing.rs` and 2 others are independent durations. It grew from 4,955 to 5,741 lines, unit tests included.

## Not solved

- On 50 one-core machines with 40 peers each, 20 joins per second through one ticket still saturate every CPU, with 20 to 80 kB/s sent per peer (real processes).
  The untested guess is pushes of records that are signed again while a new peer's address and introducers settle.
- A heal among 96 peers without stores moves 10 MB after a partition of 90 s, and 22 MB after one of 25 s, whose young tombstones need refutations
  (simulated, membership only, one run). Each entry still crosses about 6 links. No fix was attempted.
- Heartbeats do not replace the keep-alives to introducers. A peer behind NAT sends 0.25 kB/s in all (simulated, membership and transport), so little is left to save.

## Idle traffic after peers die: real processes

```sh
lumen-bench requests [--all-public] --peers 160 --settling-seconds 60 write:60@0 kill:5@1 kill:5@1 write:120@0 write:90@0
```

A tenth of 160 peers are killed. The first window starts a minute after the last join, when the network is still settling.

| kB/s sent per peer | Before | First 2 minutes after | The next 90 s |
|---|---|---|---|
| Home network: all peers; public ones | 1.00; 2.06 | 0.56; 1.22 | 0.42; 0.97 |
| All public | 0.50 | 0.37 | 0.28 |
