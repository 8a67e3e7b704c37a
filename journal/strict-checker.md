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
