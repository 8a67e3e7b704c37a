# Machines that were retired without `leave` used up the spare votes

**Found by** the voter tester, a model, with real processes. It is a regression of the [minimum of 6 voters](../voter-minimum.md), and partly open.

**Symptom.** 2 of 6 machines were shut down for good. After the loss of a third, no range had a quorum, although 2 new machines joined. Nothing in the status had warned of it.

**Cause.** Offline voters stay as reserves for a week. That week also began anew at each restart of a holder, so it never ended where all restart weekly.

**Fixed.** Each peer counts its running hours in which a voter was offline, in `offline-voters.state`. By the wall clock, the first machines back from a holiday would drop the others at once.
The cost is one small file write per hour while a voter is offline, for a week at most. A process that runs for under an hour counts nothing.
`offline_voters_are_dropped_after_a_week_in_which_all_holders_restart` failed without it.

**Open.** `known_issue_machines_retired_without_leave_use_up_the_spare_votes`. No peer can tell a retirement from a shutdown overnight. With 4 voters, 2 losses during any such night need a recovery.
I kept the minimum: this case takes 3 machines that never return, and `lumen leave` or a successor avoids it.
