# Retractions and copies outside the slice

## Problem

An author keeps its own records at every address, but rounds bring retractions only to the slice. Three patches covered that: a handoff's summary returned retractions, an acknowledgement
restarted the audit, and audits within 3 minutes of a start were repeated. What remained, all in simulation:

| Symptom | Cause |
|---|---|
| An author served a record for up to a day after another peer had published its retraction. | It offered each save once, and a read ended at its own copy. |
| A restore counted withdrawn records as saved. | The acknowledgement only scheduled an audit. |
| Seed 1000720198: an author kept a withdrawn record. | All holders returned on old disks, beside the author, and were `complete` without the retraction for 270 s. The audit's repeat fell into that time. |
| Seeds 1000720278 and 1000721945: a peer had a withdrawn record again, for 1 and 2 s. | The tombstone's fsync failed, the record left the index all the same, and the peer crashed. Only the first maintenance finished the removal. |

The first three share a cause: an audit took one answer for final, and no waiting time makes it so.

## Options

Only the last was built. Costs are arithmetic, for an author with a million saves outside its slice.

| Option | Verdict |
|---|---|
| Offer all saves in every audit | 20 MB, and a million disk reads at the holders, every 4 minutes. |
| Send only their addresses | No state and no disk read, but 8 kB/s or more for ever. |
| The holder lists its retractions in the range | It scans its slice for every author, and the list grows with all withdrawals ever made. |
| The holder lists the arrivals of the last 15 minutes | An author that has asked a lagging holder for longer than that misses a retraction at the next. |
| A cursor in one holder's log of arrivals | One small request per audit job, which already asks for voter histories. 8 B per save when the holder changes. |

Every holder gets every retraction, however late. So an author asks one holder about each save once, and then follows that holder's log. No timer is involved.
The log has the last 16,384 addresses, in memory. After an overflow, a restart or a change of holder, the author asks about every save again.

A retraction can reach the holder before the author saves its target, and then lies behind the cursor. So the author keeps the same log of its own saves, and asks about those too.

## Writes and reads

A save's quorum meets that of every saved retraction, so one acknowledgement has the flag. The author now fetches the retraction before it stores the receipt, and the write ends as `withdrawn`.

A copy from a store that is not complete at the address, the reader's own included, is only a fallback. It is returned after 3 s without a complete holder or the retraction. So an author's read of its own record costs a request.

Not built: a quorum for every hit, which would also stop a complete holder that has missed the push of a retraction. Every read would take 6 requests instead of 1, and P3 would still return the record in a minority.

## After a crash

`open` removes the targets of the retractions that it has replayed, which the same log names. A scan of the whole index there would delay every catch-up.
If a snapshot falls between the two commits of a withdrawal, and the second is lost, the target stays indexed until the first maintenance, after 2 s. Reads do not return it.

## Damaged own records

The search for one accepted only a retraction by the peer's key. It now accepts any matched one. It also skipped retractions, so a damaged own retraction outside the slice stayed missing: 8 of 10 in the new test.

## Results

Real processes: 16 peers with replication 5 on a tmpfs, 600 withdrawn records, one run each.

| | 47e6cf01 | After |
|---|---|---|
| Withdrawn records that the restore of an older backup counted as restored | 251 | 0 |
| Until no file has a payload, with a second publisher | 230 s | 290 s |

The second row shows no gain, probably because the peers were a minute old, so the old build still repeated the audit of its start. The directed simulations wait for that to end.

The checker no longer exempts a publisher from the 10 minutes. No violation concerned a retraction in about 200 simulated seeds on an earlier build, or in 130 with all changes.
One of the latter, 1000731090, needed `lumen recover` although no address had lost 2 machines. I did not trace it.

## A test that passed without its fix

An own frame that becomes readable after a later replica must not erase that replica, because an erased frame is a tombstone of all earlier ones. The first test of this passed on the faulty code:
replay does not index its staged records at an erased frame, so the tombstone missed. It takes an ordinary deletion between the two frames.
