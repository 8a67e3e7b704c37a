# What the emulated network takes from the peers

## The question

In [the runs of 4,000 peers](rehearsal-with-voters.md), a saturated core gave its 40 peers only 48% of its time. [A datagram between two virtual machines](real-scale-runs.md#what-a-datagram-costs-outside-the-peer) costs 0.37 ms before a peer does anything,
and with 1,000 machines the share outside the peers had doubled, because each machine keeps 999 tunnels. A volunteer's computer pays none of that.
How much of the collapse in a partition is the emulation's, and how much the product's? One machine cannot show it: loopback has no such cost. The control needs the same 100 machines and the unchanged peer.
