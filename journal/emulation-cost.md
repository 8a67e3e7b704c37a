# What the emulated network takes from the peers

## The question

In [the runs of 4,000 peers](rehearsal-with-voters.md), a saturated core gave its 40 peers only 48% of its time. [A datagram between two virtual machines](real-scale-runs.md#what-a-datagram-costs-outside-the-peer) costs 0.37 ms before a peer does anything,
and with 1,000 machines the share outside the peers had doubled, because each machine keeps 999 tunnels. A volunteer's computer pays none of that.
How much of the collapse in a partition is the emulation's, and how much the product's? One machine cannot show it: loopback has no such cost. The control needs the same 100 machines and the unchanged peer.

## Design

| Change | Reason | Rejected |
|---|---|---|
| A packet waits up to 10 ms for others with the same next hop, and carries the rest of its 40 ms. | The delay is unchanged, and a machine sends at most 100 batches per second and next hop, in datagrams of up to 32 kB. | The earlier bundles, by destination only: among 1,000 machines two packets rarely share one. |
| With `--hubs`, a packet passes the hub of its source and that of its destination. | A machine has one next hop and one active tunnel, at any size. | A grid of 32 by 32 machines: 62 next hops still mean a datagram per packet (arithmetic). One level of hubs: each machine would hear from all of them. |
| Deliveries are rounded by up to 2 ms either way. | One timer serves several packets. A lone packet is 2 ms late, never early. | |

The hubs are ordinary machines of the run with 4 cores, so their peers have more CPU time than the others: 3% of the peers here. A lost datagram now loses many packets; no socket dropped one.
A hub whose own part of the run fails keeps forwarding.

## Result

Real processes, [the same command and machines](rehearsal-with-voters.md#method), one run each. The peer of the second column is c54d1c23, which has a few later fixes to votes, pushes and gossip; no run separates those.

| Measure | 597e1ae0, a datagram per packet | c54d1c23, 3 hubs |
|---|---|---|
| The peers' share of a saturated core | 48% | 63% |
| Idle share: under load; in the partition | 51%; 6% | 61%; 20 to 40% |
| Writes that were not on 4 machines in time | 1,148 | 13 |
| Valid writes saved in time outside the partition | 97.8% | 99.91% |
| From the heal until the read p99 is under 1.5 s | 70 s | 20 s |
| Returns after a week: p50, p99 | 1.4, 10.2 s | 1.1, 5.3 s |
| Restart of all: p50, p99 | 45, 78 s | 22, 38 s |
| Write p50 before any failure | 0.38 s | 0.40 s |

**Most of the collapse was probably the emulation's.** I had read "the kernel has 40%" as the cost of the peers' packets, and had not split it by process. Now a saturated core spends 63% in the peers, 8% in the emulation and the clients, 3% in the machine's tunnel,
7% in kernel workers (mostly fsyncs), and 12% in the machine's own services and stolen time. A hub takes 0.3 cores for 33 machines, and 0.7 at the peak.

The peers still nearly fill the cores in a partition, so that is no reason to leave their traffic as it is.

Two new peers again never joined with their first ticket, while three quarters of the network were being replaced. A ticket names few contacts, and all can be gone. The set-up now does what the peer's message asks for after 60 s, and gets a new ticket. Under load it does not. That hid [a bug of the product](rehearsal-with-voters.md#the-answers), so it now counts as a violation.
