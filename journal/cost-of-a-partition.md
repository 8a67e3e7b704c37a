# The cost of a partition and of a mass return

All figures are from simulation, one run each. No change here has been measured on real processes.

## Method

`lumen-sim load --peers 600 --join-seconds 40 --idle-seconds 60 --load-seconds 60 --returns 0 --healed-seconds 70 --packet-kinds` counts packets by message.
A temporary patch kept the type name of the running task's future in a thread-local variable, and summed the encoded messages and the time of the polls by that name.

The first suspects were wrong. No slice grew or shrank, a peer signed 2 records in the whole partition, comparisons already sent differences, and proposals were under a tenth of the packets.
Two thirds of the rehearsal's bytes came from [its small number of machines](bugs/partition-of-few-machines-grows-views.md).

## With a machine per peer

| Packets per peer and second, by 10 s | Load | Partition | Heal |
|---|---|---|---|
| Before | 5 | 20, 25, 34, 23, 11, 9 | 50, 12, 7 |
| With all six changes below | 5 | 24, 23, 23, 15, 9, 9 | 43, 10, 6 |

The bytes of the partition fell from 8.5 to 6.8 kB/s per peer. No message has over 14% of its packets.

Each change's own gain, as packets per peer without it, in `partition_and_heal_cause_few_packets` (160 peers):

| | Partition, 60 s | Heal, 30 s | Kept |
|---|---|---|---|
| With all | 842 | 468 | |
| With none | 967 | 532 | |
| A poll for a waiting client asks two holders for the history, if the known voters are offline. It searched for each of them and then asked every holder. | 899 | 467 | Yes |
| Any datagram of the nearest peer ends the search for further monitors. Datagrams postponed its heartbeats, so that 3 more links came and went every 15 s. | 889 | 455 | Yes |
| A failed member counts toward the size of the known range for 1 to 2 minutes. Views doubled their ranges at once. | 873 | 462 | Yes |
| A small record that was parked for 30 s is sent without a probe, once a look-up shows its voters and a complete holder. | 842 | 509 | Yes |
| No audit at the return of a quorum, in rings of several known ranges | 842 | 488 | No: `author_audits_its_saves_when_its_slice_has_a_quorum_again` needs it. |
| No faster gossip while a quorum is missing | 853 | 457 | No: it moves the work to the heal. |

**Costs.** After a real loss of many peers, a view has as few as `replication` online machines on a side for up to 2 minutes. A slice that grows still extends it at once.
A client's write whose voters have returned can wait up to 10 s for a newer look-up, as it already did when all holders were `partial`.

## What stands in the way

- **The first 30 s of a partition** cost 4 to 5 times the normal packets, so cores that are 45% busy may still saturate. Heartbeats, comparisons, voter probes, look-ups and the pings of voters have 8 to 10% each. Rarer heartbeats or pings would delay the detection of a dead voter, so they were left.
- **The first 10 s after the heal** cost 8 times as many. Each holder asks its voters twice: the quorum monitor probes them, and then the catch-up asks for their sketches.
- **A restart of all peers** is unchanged, at about 1,700 packets per peer: 14% for seeds, 14% for dials, 10% for sketches, 9% for the monitor's probes, 8% for other probes and 12% for pushes and comparisons. Each peer verifies about 390 peer records.
- **A return of 30%** is unchanged. The dials are its largest item, at about 500 packets per returning peer. They overlap a single catch-up's handshakes with its join. Omitting them toward busy peers was not tried.
- **Addresses without a complete holder** appeared in about half of the simulated partitions, and lasted until the heal. The three runs with logs had none. One dead voter lets a partition split the others 4 to 4, which would explain it, but that was not shown.
