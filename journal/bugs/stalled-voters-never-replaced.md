# Voters with stalled disks were never replaced

**Found by** the storage tester, a model, with real processes.

**Symptom.** Among 14 peers, the disks of 5 voters stalled, 20 s apart. All writes stayed pending beside 9 healthy holders. A voter that could not store `voters.state` stayed named too, and listed no problem.

**Cause.** Only a failed append emptied the target range. A stall was only a status problem, and only that of an append.

**Fix.** `DiskMonitor` also watches the loops that store `voters.state` and `slice.state`, each by itself, so that finished appends cannot hide a stalled file. Its one result is the status problem and the input of `DiskHealth`, which checks it every 2 s.
3 consecutive faults empty the target range, and 15 advertise a `max_slice_length` of [2](stall-shrinks-voters.md), so that neighbors grow. 10 checks without a fault restore both. Counting checks makes a pause of any length one check.

| Option | Why not |
|---|---|
| Report a stall as a failed disk | That voids read votes and resets every chunk, although no record is lost. |
| Only empty the target range | Stalled peers still count as holders, so they add up until no successor is left. |
| Set the peer's own `max_slice_length` to 0 | That also stops its sizing. Only the advertised value has to change. |
| Probe an idle disk every few seconds | It costs each idle peer fsyncs. `slice.state` is stored every 5 minutes anyway. |

**A regression,** found by the recovery tester, a model. With a `max_slice_length` of 0, a stalled holder looked like one with a failed disk, so `lumen recover` went on without it and exited with 0. Its stamps kept requiring the abandoned lineage, and misses stayed `unavailable`.
A recovery now passes over such a holder only if its ballot is empty, and otherwise fails as before.

**Cost.** No I/O, and no further wake-up: the check shares the maintenance tick. A disk that takes over 10 s for one write causes a change of voters. In an idle ring, stalls within 5 minutes count as simultaneous.

**Tests.** The simulations in `unwritable_voters.rs`, and `test_voters_with_stalled_disks_are_replaced` with real processes.

**A probe hid an unwritable `voters.state`,** as the recovery tester saw twice on real processes: the peer listed no problem while its range had no quorum. A probe stored the file itself, so the monitored loop never ran. A failed probe now wakes that loop.
