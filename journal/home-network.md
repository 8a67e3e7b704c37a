# Measuring in a home network

Every published figure came from a network of public peers, although four volunteers in five are behind NAT. With a relay, as the
operator guide asked for, peers ran another mode that no benchmark covered. This entry has the emulation that replaced it, what
f7c349f did on it, and the faults of catch-up's scheduling that it showed. Figures are from real processes on AMD EPYC virtual
machines unless they say simulated. [all-public-catch-up.md](all-public-catch-up.md) and [all-public-scale.md](all-public-scale.md) have the earlier figures.

## The emulation

| Option | Verdict |
|---|---|
| A router namespace per home, a bridge, and netem | Not built. The test kernel has no netem, and a second namespace doubles the cost of 2,000 peers. |
| NAT in the benchmark's own code | Not built. It would test the transport against its authors' idea of a NAT. |
| One namespace per peer with the kernel's source NAT, and a TUN device whose packets the benchmark delays | Chosen. The peer sees only a private address, and conntrack does the filtering and the 30 s timeout. A new conntrack zone drops the mappings at an address change. |

Machines exchange these packets in UDP. A public address encodes its machine and host, so they need no routing protocol.

**The first version corrupted packets.** On a device without checksum offload, the kernel's NAT gave segmented UDP sends wrong checksums,
so a peer behind NAT lost every burst. f7c349f then needed up to 78 s for `overnight`, and peers without UDP were the fastest. The first guess was
a fault of its transport. `InCsumErrors` in a peer's namespace showed the cause, and the shaper now clears the checksum. One of those
runs reported `complete` while 14 saved records were missing: a wrong answer of f7c349f on a lossy link, which did not recur on the repaired one.

## The catch-up population

A ring in which the returning peer's slice is a small part needs several times the corpus on every machine, or a corpus selected by address.
Instead, 8 sources hold the whole ring, and 24 peers with a quota of 1 MB stand for the rest of the network. Without them, a peer behind
a symmetric NAT would have 1 or 2 forwarders. The price is that its look-up takes one hop.

| Attempt | Result |
|---|---|
| Load the corpus through the API, as before | It filled the small peers' disks, which then reported problems. Stopping them during the load did not help: they returned with the whole ring as their slice. All stores are now filled before their peers start. |
| SIGKILL the returning peers | With the departures that follow, the others suspected a partition. Their files are now copied while they run, and they exit cleanly. |
| One returning peer per kind | A peer that returned within 25 s of its previous run needed 440 to 600 ms for a dial instead of 80, because the sources answered on its old route. That was a fault of the transport, since fixed, but no week's absence. Eight peers now take turns. |

## f7c349f in a home network

Two relays on 1 Gbit/s links, 8-core machines, one population per row pair.

| Case | Runs | Public | Port-restricted | Symmetric | No UDP |
|---|---|---|---|---|---|
| `overnight`: median, maximum | 10 per kind | 1.64, 1.79 s | 1.62, 1.66 s | 1.62, 1.95 s | 1.60, 2.29 s |
| `ordinary_week` | 10 per kind | 1.83, 2.05 s | 2.01, 2.22 s | 2.39, 3.33 s | 2.84, 3.30 s |
| `peak_week`: both runs | 2 per kind | 9.5, 9.9 s | 9.2, 10.9 s | 13.7, 14.4 s | 13.3, 15.1 s |
| `empty_disk` | 2 per kind | 19.5, 19.5 s | 17.5, 23.5 s | 20.2, 23.6 s | 24.8, 28.8 s |

`overnight` moved 4.9 bytes on the link per missing byte. With 80 peers, an idle one sent 1.7 kB/s; writes took 168 ms at p50 and 580 ms at p99,
reads 496 ms at p99, and a write after a wake-up 0.7 to 1.6 s. While a round in agreement ran, its two peers' links carried up to 82 kB, of which the API reported
at most 8.1 kB. With a 7 s stall, 6 of 16 rounds failed, and 8 reported 16.5 to 19.1 kB.

## Catch-up's scheduling

| Fault | Evidence | Change | Effect |
|---|---|---|---|
| Holders of a sliver counted toward the 10 sources | Only 2 of 8 full sources were dialed. f7c349f, all public: `peak_week` 9.7 to 13.7 s, against 7.8 s without those holders. | Only a source with a tenth of the needed ranges counts. | Not measured alone |
| All units went to the public sources, which connect first, and were preempted one by one | Traces | Surplus units move once a source announces a backlog. | Not measured alone |
| The first rule for that moved units at a difference of 2, at any time | In `ordinary_week`, one unit moved 3 times and the transfer took 0.86 s. | A difference of 3, and only before any unit has finished or been split | |
| Idle holders of a sliver caused preemptions, and a rate from before a move marked a source as slow | All public: `peak_week` 7.7 to 13.6 s, partly from the old route above | They count only with half of the unit, and no unit is preempted for speed just after a move. | 7.8 to 8.2 s in 3 runs |
| Units waited 2 round trips for dials through NAT | A public source was connected 170 ms before the others. | They wait only for public sources. | `ordinary_week` was 30 to 80 ms slower in 3 alternating pairs. `overnight` took 0.65 to 1.06 s against 0.90 to 1.70 s, but on another machine and population. |
| A new peer stayed `syncing`, with one thread busy for minutes | Stack samples in `assign_units`. By reading, the slice was still empty when it was read, and the transfers were not, so a unit was one address. | The transfers are clipped to the slice that was read. | Not seen again. No test forces the race. |

In `ordinary_week`, the units of three sources ended 300 ms after the others. The guess was that they were forwarded, so a source with 1.5 times the
median round trip got 2 units fewer. Over 312 runs on the same machines and seeds, the median went from 1.47 to 1.45 s and the p99 from 2.40 to 2.36 s. That
is no gain, so it was dropped. Why those sources are slow is not known.

Where the 1.5 s of a port-restricted peer's `ordinary_week` go, from three traces:

| Step | Time |
|---|---|
| Process start and opening the store | About 0.3 s |
| Finding the neighborhood and the first public source | 0.06 to 0.18 s |
| Until its first batch shows a backlog, and the units move | 0.25 s |
| The transfer: most sources; the slowest | 0.4 s; 0.73 s |
| The checks with the other holders | 0.18 s, and 0.55 s in one trace |

A peer without UDP needs about 0.45 s to its first source, and every later round trip is forwarded. In the large cases, a symmetric or TCP-only peer
depends on the 7 public uplinks. Spreading its dials over the introducers cut the p99 of `peak_week` from 13.4 s (312 runs) to 11.1 s (210 runs).
The targets of 6.5 and 12 s are below the downlink's time for the compressed records, so no scheduling meets them.

At 343c8ab, 312 runs per case had a median and p99 of 0.85 and 1.58 s, 1.47 and 2.40 s, 8.73 and 13.41 s, and 15.45 and 23.66 s. Among 200 peers at 9ae406c,
one of 20 wake-ups took 3.6 s and one read of an absent record 2.0 s. Neither was traced, and neither recurred in the one run at 2330413.

## Joins on 50 one-core machines

2,000 peers join at 20 per second through the founder, one run each. The last start is at about 135 s.

| Build | Complete: p50, maximum | Writes saved in time | Rounds over 16 kB | Notes |
|---|---|---|---|---|
| The first transport with introducers | Stopped at about 290 s, with most sampled peers not joined | | | The founder sent 273 MB in 130 s, held 390 TCP connections and dropped 27,000 datagrams. |
| Views delegated to nearer peers | 146, 346 s | 85.8% | 2 | |
| The contact spared measurements and repeated responses | 150, 293 s | 92.7% | 5, up to 17.5 kB | Every write was saved from 100 s into the load on. |
| The founder and one relay on an 8-core machine | 104, 167 s | 100% | 0 | The last start was at about 150 s. One machine was lost, and checked as an empty history. |
| 2330413, no relay, on 50 new machines | 77, 142 s | 100% | 0 | The last start was at about 115 s. Whether the code or a faster founder's machine made the difference is not known. |

In the first three runs the founder got under a fifth of its core. The rest went to its 39 neighbors on that machine, the emulation (13%), the machine's tunnel (13%), its agent (12%)
and stolen time (20%). Joins that it delayed then arrived in bursts, which saturated the other machines.

## A trial of the 16-machine fault run

One run on real processes at 343c8ab, with the seed and schedule of [the fifth check](fifth-check.md), the first 520 s of it 25 s late. The largest round in
agreement was 11,656 B, and none of 28,195 saved records was lost or read as `not_found`. It failed with 6 violations of Availability:

- 807 of 5,820 savable writes were late, from the restart of half of the machines on. Restarting peers sent 100 to 250 kB/s each and saturated the cores.
- After the power loss of all machines, no peer became `complete` again in 15 minutes, and 5 saved records were `unavailable` after convergence. The
  sampled peer waited for last holders on the 2 machines destroyed a minute earlier, and on at least one live machine.

## The simulator

| Option | Verdict |
|---|---|
| A model of introducers and hole punching | Not built. It would find no fault of the real logic. |
| Every frame as packets through the router, with acknowledgements and retransmission | Not built. It needs a second QUIC, and multiplies the events. |
| The real router on real packets for exchanges, handshakes and one ping per second of a busy connection; frames follow its routes | Chosen |

One seed of slow churn took 4.1 s of CPU before, 3.9 s with the router among public peers, and 4.9 s in a home network. The first 81 seeds had 2 failures.
