# A checker without an exception

Every figure is from simulation, on a shared machine.

## The problem

At ab73845, 9,992 of 10,000 seeds passed, while six scripts got `not_found` for saved records from real processes. The checker could not see those answers:

- It allowed any miss for 10 minutes after a save. Most fault phases last under 200 s.
- It asked the crate that it judged whether a miss was exempt, and spent 985 lines on rebuilding that crate's inputs.
- It required a record in a catch-up or a listing only if 3 of its replicas were reachable, and gave every heal 2 more minutes.

## The rule

A read, listing or catch-up that lacks a record saved before it started is wrong. The checker compares two times, and knows nothing of voters.

The same build of the old peer, with the new checker, on seeds `60000000..60000200`:

| Violation | Seeds |
|---|---|
| A range became `complete` without a saved record | 56 |
| A listing omitted one | 12 |
| A read denied one | 9 |
| **Any wrong answer** | **57** |
| A write was not on 4 machines although its author reached 3 | 9 |
| Answers were not normal 60 s after the faults | 23 |

These are lower bounds, because the run was stopped before its slowest seed had ended.

## Where a miss gets no verdict

| Option | Result |
|---|---|
| Give the checker the voter histories | Exact, but a wrong history would excuse its own wrong answer. Rejected. |
| Generate no fault beyond the model | Loses the schedules in which many old images return, which must still converge. |
| Decide from the injected faults alone | Chosen. 43 of 1,592 runs had such a miss. |

The first version allowed one reverted disk everywhere, and reduced two faults to match. A reviewer, a model, objected that 9 voters promise two. The checker now takes
9 complete holders for 9 voters, which can only make it stricter. "No disk has the record" was an excuse before, and is none now: the answer must be `unavailable` until `lumen recover`.

## Making `unavailable` and `pending` cost something

A peer that refuses everything passes the rule above. The checker cannot tell where a quorum exists, so it uses conditions under which any sound choice of voters has one:
60 s after every machine has returned, and beside one failed holder. The second was missing at first; the reviewer noticed that packet loss could then have delayed every write.
The scenario probes until answers are normal and then stops, so a healthy run does not pay for the whole deadline.

Left weak: a heal in the middle of a run is not judged by the 60 s, and two damaged disks at one address permit `lumen recover`. An only copy at an author outside its slice is not due under P2.

Those were closed later: an author's copy is due, damage permits no recovery, and a full holder that never caught up confirms no deletion. A `Schedule` starts the 60 s after every step that leaves no fault.
Seeded runs still judge only their last heal. Their partitions follow each other within 30 s, and longer pauses would change every regression seed.

## The new peer

1,712 new seeds ran on five successive builds, at 12 core-seconds each. The goal of 3,000 was missed for lack of CPU time. **None had a wrong answer.** The 210 on the last build all passed. 16 failed earlier:

| Seeds | Violation | Cause |
|---|---|---|
| 60000338 | Pending after the deadline | The checker. The record was 299 s ahead, and the voters' clocks made it a future one. |
| 9, such as 60002001 | A deletion without 4 complete holders | A store without room for its slice now confirms handoffs although it has not caught up, or no full network could make room. The checker accepts that of stores that have been full. It still requires 4 fsynced copies. |
| 60000574 | Not on 4 machines in 30 s | The peer; see below. |
| 60000109, 60000590, 60002141 | The same | Not fixed: large batches after the only introducer died, or under 14% loss; writes while most disks fail. |
| 60000118, 60000534, 60000658 | The same | Not traced. |

Seeds replay only on their own commit, so a later pass of these shows nothing.

**The write.** Just after a partition, an author still lists the far side. It asked 3 silent peers every 3 s, and started over with the same ones in each attempt.
My first guess was that the checker overestimated reachability behind NAT, and it now counts only the neighbors that the author kept. The seed still failed.
With 5 of 48 peers cut off, doubling the number after each timeout failed for both seeds that I tried. A factor of 4 passed, and failed again on the next commit:
the latency of the first responder was measured from the start of the attempt, so one quick answer after a timeout set the next timeout to 10 s. Both are fixed for short batches.

## Fast growth

`lumen-sim grow` starts all peers within 5 s, with the ticket of one founder, in a home network. One run each:

| Peers | All complete | Every range has a quorum of nearby voters | All voters nearby | Changes of voters |
|---|---|---|---|---|
| 200 | 17 s | 16 s | 20 s | Not counted |
| 1,000 | 52 s | 54 s | 54 s | 1,355, and 183 failed probes or attempts |

The design's estimate was 730 proposals. At 1,000 peers, all 35 writes during the growth were saved in the end, 8 of 95 reads were `unavailable`, and the checker found nothing.

## Directed tests

The tests of outages and merges asserted on suspicion, claims and log extents. They are now lists of steps that end like a seeded run, so the whole checker judges them.
A partitioned writer is often on the smaller side, where nothing is saved and a test would be vacuous, so most run with both sizes of that side.

- A merge of 24 peers took at most 8 rounds per peer, and now takes 16 or 17, because the voters change after the heal. The test's limit rose to 20.
- 4 of 8 peers that shut down cleanly 2 s apart took the quorum of one range with them: a voter without a successor kept its vote until the others had noticed its exit.
- My conversion dropped four schedules without saying so. The reviewer restored them, and two failed: a founder's first image beside a withdrawn peer, and saturated shutdowns.

## The checker and the simulator at 47e6cf01

### The checker

It reads a history of requests, faults and disk inspections. It knows nothing of voters, and imports no rule from the peer.

| Property | A run fails if |
|---|---|
| Integrity, Listing, CatchUp | A read, a listing or a range that becomes `complete` lacks a record that was saved before it started. Bytes are wrong or forged. |
| Durability | A saved record, or a pending one that lists 3 replicas, is not fsynced on 4 machines. A replica is deleted without 4 holders that are complete. A record is lost with 2 machines. |
| Convergence, Coverage | An online holder lacks a saved record after 10 minutes. An address ends on fewer than 4 machines. |
| Admission | The limit of 5 minutes is wrong in either direction. |
| RoundCost | A round that moves no record costs 16,000 bytes. |
| Retraction | A miss lacks a saved retraction, or the author's if the record was saved. A peer takes a withdrawn record again, or has its bytes 10 minutes after the retraction or the load. For the other properties, the author's retraction counts as the record. |
| Leave | `leave` succeeds while a record is on fewer than 4 other machines. |
| Availability | An author reaches 3 other machines with room, and a pending result lists fewer, or over 1% of such writes fail. Beside a partition, it reaches the neighbors that it has kept. |
| | Without a partition, and with at most one failed holder, over 1% of the writes are not saved within 30 s. |
| | 60 s after the last fault, or after any heal or return in a `Schedule` (180 s on saturated machines), a write is pending, an answer is `unavailable` or a chunk stays `partial`. |
| | Churn has just taken a holder, and that happens to over 0.1% of the writes or misses, and to over 3 in one run. |
| | `lumen recover` fails, is needed twice, or is needed although no address has lost 2 machines or their disks. Damage is no such loss. |

A miss gets no verdict only where the test has left the fault model:

- `lumen recover` ran while no reachable holder had the record.
- Two machines that held the address (three, if 9 held it) ran on old disk images at once, or a founder returned to an image from before its neighbors. An image counts until its peer is `complete`.

Only `long-outage`, `outage-with-old-images` and `network-rollback` revert that many disks on purpose. They still have to converge.

### Results

1,592 seeds from `60000240..60005214`, on four successive builds of the voter quorums. The 210 on the last build all passed.

| Measure | Result | Target |
|---|---|---|
| Seeds with a wrong read, listing or `complete` | 0 | 0 |
| Seeds with a write that was not on 4 machines within 30 s | **5**, with 18 of 392,720 writes | 0 |
| Convergence after a heal | p50 6 s, p99 86 s, maximum 120 s | 180 s |
| Under churn alone: misses `unavailable`; writes not saved | 0 of 29,039; 0 of 6,568 | 0.1% |
| Costliest agreeing round | 13,552 bytes | 16,000 |
| Runs with a miss outside the fault model | 43 | |
| Runs that needed `lumen recover` after losses for good | 213 | |

Nine more seeds failed only by rules of the checker that have changed since. [The journal](strict-checker.md#the-new-peer) has the causes.

`lumen-sim grow` starts 1,000 peers within 5 s with one founder's ticket. In one run, all were complete after 52 s, and every range had only nearby voters after 54 s.

### A run

1. Five peers found a home network and save 100 records, which age for 10 minutes.
2. The network grows to between 20 and 200 peers, or 8 and 20 if a fault has stages.
3. One to six faults run for a minute to 25 hours. Clients write, read, list, export and request rounds. One record in six is forged,
   truncated, or near the timestamp limit. From seed 1,000,000,000 on, they also withdraw 24 records, sign retractions with other keys, and repeat imports.
4. Faults end, but clocks stay wrong and churn continues. Each disk is inspected until it has converged.
5. Meanwhile, clients export the archive, read absent records and query pending writes, until every answer is normal.

Replication is 5 in three quarters of the runs, and otherwise 12. A third have several peers per machine, and a fifth disable push.

| Area | Faults |
|---|---|
| Processes | SIGKILL and power loss inside disk operations; suspends; flapping; outages of up to 10 days, with returns in any order |
| Membership | Churn; 5% or half of the peers gone; stale groups; all holders of an address leaving; machines destroyed at an acknowledgement |
| Network | Even, uneven, one-way and long partitions; up to 15% loss; duplication; reordering; new addresses; links of 5 to 50 kB/s |
| Clocks | All up to 4 minutes off; an eighth up to a day off; steps |
| Disks | Old images, empty, flipped bits, full, slow, failing fsync |

### Operator steps

Where no protocol can recover, the scenario follows the operator guide:

| Situation | Step |
|---|---|
| A group has no surviving address of the others | A new ticket |
| No online peer is public | A port forward |
| At most one online peer has ever had a slice | `--new-network` |
| A machine or its data is lost for good, and answers are not normal after 60 s | One `lumen recover`, at a random peer |

### The model

| Part | Modelled | Left out |
|---|---|---|
| Reachability | The real router. 20% of the machines are public, 65% port-restricted, 10% symmetric and 5% without UDP. | Relays, IPv6, shared NATs, forwarding limits |
| Streams | Handshakes, latency, link rates, flow control, idle timeouts. Packet faults cost time and bytes. | Congestion control, priorities |
| Exchanges | Lost, duplicated, reordered and blocked datagrams | Encryption, path MTU |
| Disk | Page cache, torn sectors, unsynced directories, pages lost by a failed fsync | Concurrency inside the store |
| CPU | Seeded task order | CPU time; only directed tests and `load --capacity` have overload |
| Suspend | Stopped processes, and machines whose wall clock jumps | Separate monotonic clocks: all machines are suspended together |
| Data | Up to 600 records and 2 MB | Larger transfers, which have directed tests |

### Planted bugs

`crates/lumen-sim/check_planted_bugs.sh` disables each safety rule in a temporary copy, and names the seed or test that then fails.
Give every new rule an entry there, or in the model's `mutations.toml`. Only directed tests detect these four:

| Rule | Why campaigns pass without it |
|---|---|
| The votes of restarted voters are discounted. | It takes two quorums that share only a reverted disk. |
| A withdrawal is stored before its first deletion. | It takes a crash within a second, and the loss of every other holder. |
| Nothing is deleted once the slice has grown. | On one thread, the growth cancels the job at once. |
| `leave` scans the index once the counts agree. | It takes damage to an own record during the `leave`. |
