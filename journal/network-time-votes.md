# Who votes on network time

## Problem

At `ab73845`, a machine kept its vote for 5 minutes after it failed, or while a partition was suspected, and a peer stored the clock errors across a restart.
That kept one time on both sides of a partition. It also let departed machines outvote every online clock: after 10 machines with a wrong clock had each
joined 4 right ones for 8 s, those saved future records or refused present ones (real processes).

`3fe48f51` deleted the retained votes and the stored errors, about 150 lines. Samples of offline machines are dropped at the next response, so that an isolated peer
continues its time. It also inverted the test `both_sides_of_a_long_partition_keep_the_median_of_all_clocks`, whose comment had named what followed.

The quorum tester, a model, put 3 of 8 clocks a day ahead, and cut them off with a fourth peer for 60 s (real processes). That side's median moved by a day,
and 100 writes there became pending with 3 replicas each. 105 s after the heal, a restarted and a new peer were `partial`, an export ended with exit 4, and
`lumen recover` found nothing to recover.

There were two faults. The side should not have changed its time. And a round widened over 32 unsent records to 32 segments, which for random addresses soon are the whole ring,
so each holder of a replica lost all of its votes for a day.

## Votes beside future records

| Option | Verdict |
|---|---|
| Leave future replicas out of a vote, like the author's own pending writes | Not built, because it is unsafe. An author knows that its write is not saved. A replica's holder does not, and the wrong time may be the reader's. |
| Send them despite the limit | Not built. It breaks P4. |
| List every unconfirmed address exactly | Not built. A full store declines records without bound, and each would split the tally. |
| List up to 16,384 addresses of future records exactly, and widen the other causes as before | Chosen. A summary grows by about 100 kB at most (arithmetic), and only while such records exist. |

Listings already withheld single addresses. In simulation a listing after the heal was whole without this change, so the cause of the tester's exit 4 is not established. It did not recur.

## Time after a loss

| Option | Verdict |
|---|---|
| Restore the retained votes | Not built. Votes accumulate: machines that were never online together can form a majority. |
| Freeze the time when `MassLossDetector` fires | Not built. It needs 4 lost machines, and failures are seen one by one. With 3 wrong clocks of 8, the median moves at the second or third (arithmetic). |
| A holdover from the first silent failure, kept while over a quarter of the former machines are offline | Chosen. It stores a median that the view really had, so nothing accumulates. |

The holdover outlasts the loss by 20 s, because the returning machines must be sampled first. Its limit is an hour: a peer cannot tell a partition from a crash of a
majority with wrong clocks, and in that case the held time is the wrong one.

## Results

| Check | Neither | Exact addresses alone | Both |
|---|---|---|---|
| The tester's script (real processes, one run each) | Both peers `partial`, export exit 4 | Both `complete`, exit 0; the 100 writes stay pending | Both `complete`, exit 0, no write pending 60 s after the heal |
| 2,000 future writes by 4 authors, then a restart and a join (simulation; a restart ends the holdover) | Not `complete` after 600 s | Not run | `complete` within 60 s, listings whole |
| 100 writes on the fast side (simulation) | Pending 60 s after the heal | Not run | Saved within 60 s |

The inverted test has its form of `ab73845` again: both sides stay within 1 s of the former median for 30 minutes. A new test first required 0.1 s of a side of 4 machines, and saw 0.16 s. It now requires 1 s too.

## Why the holdover cannot be exact

Let a majority with clock X fall silent, and a minority with clock Y remain. If X is right and a partition has begun, the minority must keep X. If X is wrong and its machines have crashed,
it must take Y. The remaining peers receive the same packets in both runs, so any rule fails in one. Only the second run breaks P4's assumption, and its time was wrong before the loss, so the rule serves the first.

Taking the earlier of the two times would never admit a future record. It was not built: a minority of slow clocks would then refuse present records on its side of every partition, within the assumption.

## Left open

- A side takes its own median after an hour, and so does a peer that restarts, joins or has a clock jump there. Its writes then stay pending until their timestamps pass.
- A loss of at most a quarter moves the median, which matters only if over 3 in 8 clocks are wrong (arithmetic).
- If wrong clocks are the majority, counting crashed machines that are not yet detected, and then crash, their time lasts for up to an hour.
- An address has no quorum until the timestamp passes if too few of its online voters lack the future record.

## The design at 47e6cf01

Network time is the lower median of the clocks of the online machines in the view. It is not monotonic, and can differ between peers.

A minority of wrong clocks can be the majority of one side of a partition. So a silent failure starts a **holdover**, in which a peer continues the network time that it had.
It lasts while over a quarter of the machines that were online before are offline, and 20 s longer. It ends after an hour at the latest, and at a restart or a jump of the own clock.
An announced departure starts none. A peer that reaches nobody continues its network time without that limit, until it restarts.

Entries relay the clocks, and a relayed clock can be forged. So a peer also samples clocks from direct responses, and clamps
the median to the quartiles of those samples. A sample counts at any round-trip time.

| Event | Reaction |
|---|---|
| The own wall clock jumps by 1 s or more, as in a suspend | The samples are discarded. Writes and catch-ups wait up to 10 s for new ones. |
| The clocks of 3 machines seem to step forward equally and pings of up to 8 random machines do not find 3 unchanged | Both own clocks were paused, as in a virtual machine. That counts as a jump. |
| The jumps add up to 20 s | A new epoch starts. |
| A client's record exceeds the timestamp limit | The peer samples clocks again before it refuses the record. |

A pause of both clocks leaves no local trace. Until the next heartbeat, within 5 s, the peer dates unsigned payloads too early by its length.
