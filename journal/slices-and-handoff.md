# Slice sizing and handoff

Except for the last two, these decisions came from reasoning about races, before the code ran.

## Withdrawing before anyone else is complete

The first design released a chunk at once beyond 3 times the required length. When a network grows quickly, the
newcomers that make the chunk surplus are all still `syncing`. If the old holders withdraw, the newcomers find no
complete source and stay `partial` for 24 hours, and the handoff never gets its confirmations.

| Option | Result |
|---|---|
| Withdraw when any 4 machines are complete | Five peers that shrink together all count on each other. |
| Let a withdrawn peer vouch for the history of what it hands off | Needs a second way to become complete. |
| Count only machines that can reach the address and are nearer to it | An order without cycles: the nearest complete holders never withdraw. |

We chose the third. A peer that cannot reach the address ranks last, so a lowered quota and `leave` (reach 0) use
the same rule: the peer advertises its lower reach, its neighbors grow and fetch from it, and then it withdraws.

## No drain of ingest

A replica reads its chunk state after the record is indexed, and acknowledges only then. A record that is indexed
after a handoff's snapshot is not deleted by that handoff and is found by the next pass. So withdrawal needs no
barrier.

## Versions instead of locks

A round can last minutes, during which a chunk may be reset, withdrawn and regained. Each address keeps the version
at which it was covered, reset and promoted. A round reads the version before its snapshot, and its result counts
only where nothing has happened since. For the same reason a handoff deletes nothing if the slice grew after it
began: the peer might have confirmed the same records to one of the peers that it relies on.

## Shrinking to 1.5 times, not to 3 times

A peer that joined when the network had the fraction f of its final size has min(3, 1/f) times the required length if
it only ever cuts back to 3 times. The mean is 1 + ln 3 = 2.1, or a coverage of 25 before rounding to chunks
(arithmetic), and the slice changes on every join. Cutting to 1.5 times lowers both.

## Recorded holders that have released the range

Recovery first asked only the peers whose slices overlap the range. In a simulation in which all 8 holders restarted
from disk images 6 s old, the range stayed `partial` for over 10 minutes: the recorded set named peers that were online
but had released it, and they counted as missing. Recovery now asks every member of a recorded set.

## No complete holder after a ring merge

On real machines, some ranges had no complete holder for 150 to 170 s after a heal. A merge resets every holder at once,
and the rule for a restarted network then waits 2 minutes for any recorded holder that is offline. That wait protects
against holders that took writes while this peer was down. A peer that was complete until the merge was never down, so it
now needs only the online holders.

The first regression test passed without the change: on links without delay, the old code also completed in time. With
80 ms links, the old code misses the test's 45 s limit and the new code meets it.

That rule was later removed together with the reset; see [ring-merge.md](ring-merge.md).
