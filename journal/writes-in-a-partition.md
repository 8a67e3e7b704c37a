# Writes in a partition and after an overload

## Problem

[Among 4,000 real peers](rehearsal-with-voters.md), a partition into halves left 1,094 pending writes on fewer than 4 machines after 30 s. 1,018 of them were only at their author, they had 433 authors, and two thirds started
within 10 s before or 20 s after the heal. A later run of the same build with a cheaper emulation had 13, so most of them were caused by saturation. By reading, four things made a write wait:

| Cause | Effect |
|---|---|
| Hedges and the pause between two attempts add 5 queuing delays, up to 20 s | One dead coordinator used up the client's timeout. |
| Polls for pending records took the tokens of new writes, in one queue | A busy author's new writes waited behind its old ones. |
| A request kept its token until its response | After a few pending writes, every request waited 6 s for admission. |
| The copy to responsive peers was off under saturation, and otherwise pinged every known peer | It was missing when needed, and else added to the load. |

## Design

The cause of a stall varies, so the fix does not depend on it: a small write that lacks its copies after 10 s goes to the 3 neighbors that the author has heard last. That takes 6 datagrams for all such records of the author.

| Option | Why not |
|---|---|
| Shorter hedges under saturation | They [caused the collapse](cheap-requests.md#what-went-wrong) under overload. |
| Ping first | A saturated round trip takes up to 8 s, and two do not fit. Arrived datagrams give the same knowledge for nothing. |
| Copy every stalled record, also of imports | An import that waits for its uplink would send everything 3 times more, and each copy costs a handoff. Large requests keep the old test for a minority. |
| Holders notify the author of a quorum | It needs state at the holders, and polls as a fallback. Polling a quarter of the ring per 10 s costs a quarter, and still reaches each record in 40 s. |

Polls have their own priority, a request returns its token once it lacks only its quorum, and a short repeated batch goes through a coordinator, which also pushes it.

## Measurements

Simulation, 160 peers, halves for 60 s, one run each. `--capacity 80` drops packets and collapses before the partition, from background traffic, so it is harsher than the real run.

| Build | Not on 4 machines, of about 1,450 (`--capacity 80`) | Of those, refused | Unlimited: write datagrams per peer and second, in the 40 s after the heal | Write p99 in the partition's second half; 20 to 40 s after the heal |
|---|---|---|---|---|
| c54d1c23 | 1,043 | 412 | 4.0 | 6.2 s; 10.6 s |
| Copies, polls and tokens | 581 | 387 | 2.8 | 0.8 s; 10.8 s |
| All of this entry, with other changes to membership and voters | 352 | 222 | 2.8 | 0.8 s; 0.8 s |

Without a limit, no build had a violation. A write takes 21 datagrams of the write service without faults, and 35 in the partition, before and after: until the dead peers are suspected, both the coordinator and the author ask all voters.

**The 10.8 s after a heal** were a look-up from the partition, cached for 2 minutes. The author counts only signers that its look-up has, so it missed the quorum, and only the poll after 10 s looked again.
An unknown signer now drops the cached result, and a waiting client's poll accepts none older than 10 s.

**Refusals** count against A1 too. An author began to shed once 3 requests waited, which one write per second reaches under any saturation. It now needs 2 records per second.
The remaining 222 were at the 3 busiest authors.

**A simulated fault seed broke A1** because 2 of the author's 3 reachable peers were leaving, and leaving peers were never temporary holders. They now come last. Such a copy keeps the peer from finishing its departure until it is handed off.

## 100 times the load

Real processes, 40 peers on one core, 300 writes/s for 20 s and then 3, on a machine with a load average near 80.

| Build | Runs | Saved per second in the burst | Write p99 in seconds 0 to 5, 5 to 10 and 10 to 15 after it |
|---|---|---|---|
| c54d1c23 | 1 | 79 | 4.7, 1.5, 0.18 s |
| With the changes above | 3 | 81, 123, 110 | 5.9 to 10.6, 4.0 to 6.4, 0.18 to 5.0 s |
| **Also, one write at a time needs no token** | 2 | 93, 100 | 0.8 to 5.0, 0.18, 0.18 to 0.25 s |

The second row was worse than the first, probably through the extra copies, which a shedding author now makes 6 s later. The slow writes after a burst waited on an idle core: the estimate of the delay decays over about 11 s, and tokens came at a tenth of their rate until then.
A window of one write is paced by its own latency. In the simulated tenfold overload, it saved 1,621 writes in a minute and the slowest took 15 s, against 1,400 to 1,540 and up to 29 s.
The earlier figure of 20 s was from 200 peers on 5 cores, which was not repeated.

### Among thousands of peers it still collapses

4,000 real peers (3b4432af, before the window of one write) admitted about 50 records each and left 108,000 pending. The cores were saturated for over 150 s. On 3 machines, only 9 to 17 of 40 peers logged a lasting delay in the first minute.
By reading, look-ups also keep the writes' share of the traffic low, so that the delay is not attributed to them.

Simulation, one run each on 2 threads: `lumen-sim load --peers 200 --machines 20 --capacity 130 --unlimited-formation --steps 20x100,50x1`. Of 30,000 writes, 28,000 to 29,000 were refused, and no build was normal after 50 s.

| Build | Left pending | Violations |
|---|---|---|
| c54d1c23 | 985 | 464 |
| With the changes above | 1,810 | 418 |
| Also, an author of 2 requests per second attributes any delay to writes, and counts its whole outbox while it sheds | 1,487 | 255 |
| **Also, it keeps 2 unsaved records instead of 5, and retries without a poll** | 1,360 | 208 |

The polls were 12.5 of 62 packets per peer and second after the burst, and are now 3.4 of 54. These builds admit more than c54d1c23. The likely cause is that authors of under 2 records per second are exempt from shedding, which keeps them from being refused in a partition:
a third of the simulated authors are below that rate in the burst. The last two rows have not run on real processes.

**Rejected: the latency of saves as a signal.** It would show the overload at every frequent author. But dead coordinators also slow saves, and an author of 200 writes/s in a partition was refused 2,975 times in 25 s. It did not reduce the pending writes either (1,893).

**What stands in the way.** Each author decides alone, and the saturated peers are others: voters and introducers. They would have to tell the authors, for example with their own delay in each acknowledgement. Under overload, half of the write requests are also retransmissions.

## Half of the public peers die

Among 96 real peers, 12 and 34 of 210 writes stayed pending in two runs, and later ones too. In the second run, the holders' logs named 5 or more dead voters. Public peers are preferred as voters, so that failure takes the quorum of some ranges.
The write path cannot help there. Choosing at most 4 public voters would, at the price of forwarded requests in every write and miss. That was not tried.
